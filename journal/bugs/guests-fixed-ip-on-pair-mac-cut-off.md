# A fixed IP on a macvlan device received nothing

**Found by** an independent tester (a model), in a fix that no release has.

**Symptom.** A pair gave the fixed IP that device's MAC address. No drop was counted.

**Cause.** [The first fix](guests-pair-mac-hides-port-mac.md) always delivered a fixed IP at the port's own MAC address, which moved the outage from one kind of guest to the other.

**Fix.** The pair wins again, as in 0.4.0, unless its MAC address is a virtual one of VRRP, at which only the master receives. A guest that keeps the fixed IP at the port's MAC address beside any other pair is the open twin of that record.

**Test.** `test_a_fixed_ip_receives_at_its_pairs_own_mac_address`.
