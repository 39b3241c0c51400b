# After a virtual IP's failover, SNAT delivered the former owner's replies to other flows

**Found by** an independent tester (a model).

**Symptom.** Two VMs shared an address whose reserving port had a SNAT block. After a claim, a fifth of the first VM's replies reached unrelated sockets of the second.

**Cause.** Whichever port was the active owner used the block, and chose public ports from its own table alone.

**Fix.** Only the port that has the address as a fixed IP uses its blocks, as the manual says: an address pair gets none. Other opens are `no_assignment`.
That also removes the twin, in which the wrong port's `snat_port_count` was doubled.

**Rejected.** A new block at each claim drains the pool when VRRP flaps.

**Cost.** A virtual IP needs a floating IP to reach the outside. A port that was last written by 0.3.0 does not show which addresses are pairs, and keeps the old behaviour until its next update or claim.

**Test.** `SnatTest.AddressPairDoesNotUseAnotherPortsBlock`.
