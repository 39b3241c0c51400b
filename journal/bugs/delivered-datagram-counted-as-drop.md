# A delivered datagram was counted as a drop

**Found by** an earlier developer (a model), who listed it as a known issue.

**Symptom.** A UDP sender had lost its entry, and a quota or a lapsed lease prevented a new one. Its datagrams arrived, but `drops` counted them.

**Cause.** The switch sent the datagram in case the other end retained the flow, and counted its own refusal without knowing the outcome.

**Fix.** The receiving switch reports the outcome. The sender counts a drop only if neither end has an entry, or no report comes. If a report is overdue, it asks
whether the other end retains the flow. A port's flows beyond 1,024 share one record, which their reports resolve too.

**Cost.** One message for each such datagram, and two queries for each flow without a report. Drops towards a silent switch are counted up to 3.25 s late.

**Still open.** A delivered datagram counts if the receiver is not heard for 2 s. One lost report is enough if the flow shares a record, or if the sender's
port or entry changes meanwhile. The sender sees the same from a switch that stopped before the datagram and from one that delivered it and then fell silent, so any count of its own is
wrong in one case.

**Not chosen.** If the receiver counted these drops, the sum would be exact. But a quota's or a full table's drops would show on the wrong host, those towards a dead
switch would never show, and a later fragment's header has no room for the reason.

The sender could also count nothing until the receiver answers, however late. That was not built. A refused new flow is far more common than a lost entry, and its drops would be
missing for the whole outage, which is when a lapsed lease causes them. A late answer proves nothing either, since the receiver's entry may have expired by then.

**Test.** `PendingDropsTest`; `test_a_delivered_datagram_is_no_drop_at_the_quota`, whose case with a silent receiver is expected to fail.
