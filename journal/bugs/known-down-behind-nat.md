# A working port was `DOWN` if its NAT rule matched the source port

**Found by** an independent tester (a model).

**Symptom.** Behind a DNAT rule with `udp sport 7000`, a port was `DOWN` in 30 of 30 reads while it got every packet.

**Cause.** The status probed from another source port, so that it does not fix the frames' translation before the hypervisor has installed its rule.

**Fix.** A second probe has the VM link's port and another address. A rule that matches both is known from the probe that any worker makes with a frame.

**What remains.** Behind a rule that matches both, a port that has never been sent a frame is `DOWN`: the only probe that could tell would fix the translation.
With `vm_link` on `0.0.0.0` the switch cannot probe, so frames for a closed socket count as delivered; the status is right.

**Cost.** One more probe every 2 s for a port without a socket.

**Test.** `test_a_port_behind_a_nat_rule_for_the_vm_link_is_active`.
