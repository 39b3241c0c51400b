# A TUN device changed between two switches of one host every 250 ms

**Found by** an independent tester (a model), as a lead.

**How it showed.** With two switches of one `host_id` on a machine, the port was `DOWN`. With one switch whose host had got another address, each edit attached and detached the device again.

**Cause.** A switch invited the holder of each of its host's ports, and then redirected it to the host's registered address.

**Fix.** Only the switch at that address invites it.

**Tests.** `test_a_switch_at_its_hosts_former_address_does_not_take_a_device_back`.
