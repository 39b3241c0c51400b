# The address pairs `0.0.0.0/1` and `128.0.0.0/1` cut their network off from the outside (open)

**Found by** an independent tester (a model).

**How it shows.** No VM of the network reaches the outside, and its floating IPs drop packets as `spoofed_source`. With `0.0.0.0/0`, and in Neutron, they work.

**Cause.** `FindDefaultRoute` (`src/protocol/policy/receivers.cc`) exempts only a pair of length 0. A longer one attracts its addresses' packets.

**Why the obvious fix is not made.** Counting both halves as `/0` changes where existing packets go. In 0.4.0 they send a network's traffic to a VPN appliance, as its manual says,
and after an upgrade that traffic would leave through SNAT instead, unencrypted. That is worse than the bug.

**Nor does the next hop help.** A guest of that VPN set-up sends to its router's MAC address, exactly as a guest of this bug does, and the two policies are equal. One must reach the appliance and the other
the outside, so no rule over the policy and the frame serves both. Refusing the pairs, or counting only newly written ones as `/0`, breaks the script that creates that set-up again.
A fix needs a new field by which the tenant chooses. Until then, the pair `0.0.0.0/0` gives the same permission without attracting external traffic.

**Test.** `reports-half-range-pairs-cut-off-network` in `tests/open_bugs`.
