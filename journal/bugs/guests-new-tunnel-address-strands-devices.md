# Ethernet guests never returned after their host's tunnel address had changed

**Found by** an independent tester (a model). The host's TUN VM returned in the same run.

**Cause.** The holder retried the old address for ever, and kept the device's lock.

**Fix** and cost: those of [the recreated port](guests-recreated-port-never-adopted.md). Without `port adopt`, repeat `port attach --device`.

**Rejected.** Naming the attach socket after the host would strand the holders of earlier releases at an upgrade.

**Test.** `test_a_guest_returns_when_its_host_has_a_new_tunnel_address`.
