# A delivered datagram was counted as a drop

**Found by** an earlier developer (a model), who listed it as a known issue.

**Symptom.** A UDP sender had lost its entry, and a quota or a lapsed lease prevented a new one. Its datagrams arrived, but `drops` counted them.

**Cause.** The switch sent the datagram in case the other end retained the flow, and counted its own refusal without knowing the outcome.

**Fix.** The receiving switch reports the outcome. The sender counts a drop only if neither end has an entry, or no report comes.

**Cost.** One message for each such datagram. Drops towards a silent switch are counted up to 3.25 s late. A delivered datagram still counts
if its report is lost, if the receiver runs 0.2.0, or if the port awaits reports for 1,024 other flows.

**Open.** An independent tester (a model) found that a deleted port's pending drops count only for the host, since `CountDrops` finds the tenant through the port.

**Test.** `PendingDropsTest`; `test_a_delivered_datagram_is_no_drop_at_the_quota`.
