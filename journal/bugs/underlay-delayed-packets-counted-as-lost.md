# Delayed packets were counted as lost

**Found by** an independent tester (a model).

**Symptom.** With a tenant's packets 0.8 s slower than the peer messages, `drops` and `status` reported `tunnel_loss`, although
every packet arrived.

**Cause.** A suspicion was cleared only as far as sent less received fell. Under steady traffic, newer packets in flight keep that
difference up.

**Fix.** Counts alone cannot tell a lost burst from a longer delay. Crediting every later arrival to the suspected packets is
never wrong, but would hide 1% of loss on a busy path for 200 s. So that rule applies only while the path delays packets. The
header's protocol byte, which only packets with inferred ports need, now has a coarse send time in all others. The receiver
compares it with the clock in the sender's last request, and its answer says whether a packet was late in the last 2 s.

**Cost.** A few instructions for each packet. 0.2.0 ignores the byte and the answer's new field, and a path to or from it is
judged as before. While a path delays packets, its real loss may show only when the traffic pauses.

[Some duplicates still offset losses](duplicates-hide-tunnel-loss.md). Telling all apart needs a sequence number, for which the 72-byte header has no room.

**Test.** `SteadyTrafficTest` in `src/switch/pipeline/path_monitor_test.cc`.
