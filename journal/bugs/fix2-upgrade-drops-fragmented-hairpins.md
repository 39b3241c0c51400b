# Before cluster version 5, edits stalled a hairpin flow with fragments

**Found by** an independent tester (a model). [The fix for two epochs](known-hairpin-two-epochs.md) caused it, and it was never released.

**How it showed.** During a rolling upgrade with an edit every 50 ms, 80% of the flow was lost as `lease_expired`.

**Cause.** A gateway does not judge a later fragment. One that crossed an edit waited for a query, which needs the source port of version 5.

**Fix.** An unjudged packet without a source port is treated as in 0.4.0. One that the gateway has denied is dropped at once.

**Cost.** Such packets may combine two epochs until the upgrade ends, and behind a gateway that is over 32,767 epochs from the sender.

**Rejected.** Judging later fragments at the gateway: the receiver may match one with another first fragment, and would adopt the stamp for that flow.

**Test.** `HairpinTest.PacketThatCrossesAnEditPassesWithoutASourcePort`.
