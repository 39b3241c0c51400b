# `--protocol icmp` missed IPv6 flows

**Found by** an independent tester (a model).

**Symptom.** A rule for `icmp` admitted an IPv6 ping, but `connections` did not list it and `delete-connections` left it, with exit code 0.

**Cause.** Rules and `trace` take `icmp` for ICMPv6 with IPv6. The switch's filter compared the numbers.

**Fix.** That filter matches both families.

**Cost.** To select only IPv4, add `--address 0.0.0.0/0`. A switch of 0.2.0 still matches only IPv4.

**Test.** `test_the_icmp_filter_matches_both_families`.
