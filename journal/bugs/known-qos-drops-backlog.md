# After a pause, a port at half of its limit lost packets

**Found by** a test run by a model, and shown by an independent tester (a model).

**How it showed.** After a pause of 3 s, 700 of 3,000 packets were dropped as `qos_limit`: the backlog less the burst.

**Cause.** A packet was metered when it was processed, and the bucket had discarded the tokens of the time in which it waited.

**Fix.** A bucket counts the tokens that it has no room for. A packet that has waited may use them, up to the rate times its wait, so the long-term rate is unchanged.
`FindMinArrivalTime` gives that wait: from the hold queue, or from the start of the worker's last pause while the input of that pause is unread. The 2 s before a switch's start count as a pause, [from its predecessor's end on](fix6-restart-exceeds-ingress-limit.md).

**Cost.** Each worker has a timer, [which seldom fires](../switch-cost.md), and may miss a pause of under 200 ms. For 1 s after a pause, the first batch of an idle queue also counts as backlog. A receiver may get the rate times the pause at once, which an ingress limit on another host still drops.
A limited port's packet takes one more virtual call.

**Rejected.** Capping the saved tokens at each packet by its own wait: a flow that left the hold queue first took those of a later one. The time when the queue was last empty: an idle port would save an unlimited burst. Kernel timestamps: devices have none, and they cost every packet of the machine.

**Test.** `HoldTransparencyTest`, whose port has limits in both directions.
