# The address pairs `0.0.0.0/1` and `128.0.0.0/1` cut their network off from the outside (open)

**Found by** an independent tester (a model).

**How it shows.** No VM of the network reaches the outside, and its floating IPs drop packets as `spoofed_source`. With `0.0.0.0/0`, and in Neutron, they work.

**Cause.** `FindDefaultRoute` (`src/protocol/policy/receivers.cc`) exempts only a pair of length 0. A longer one attracts its addresses' packets.

**Why the obvious fix is not made.** Counting both halves as `/0` changes where existing packets go. In 0.4.0 they send a network's traffic to a VPN appliance, as its manual says,
and after an upgrade that traffic would leave through SNAT instead, unencrypted. That is worse than the bug.

**To try.** Let an Ethernet guest's next hop decide, as in Neutron. Other ports have none, so they need an explicit choice.

**Test.** `reports-half-range-pairs-cut-off-network` in `tests/open_bugs`.
