# Behind a cut-off gateway, a receiver that lagged lost a hairpin's allowed packets

**Found by** an independent tester (a model). It is the third bug of one cause, after [the query to the sender's host](fix2-cut-off-gateway-drops-hairpins.md) and [the sender that lags](hairpin-answer-never-overlaps.md). Release 0.4.0 loses none.

**How it showed.** The only gateway is cut off from the relays, and the receiver's switch is 100 ms from them. Its project, and another on the sender's host, each make about 80 unrelated edits a second.
Established flows that sent one datagram each lost 89 and 110 of 300 as `lease_expired`.

**Cause.** Each host knew its half's verdict only from its tenant's last update to its applied epoch, which under frequent edits is a single epoch.
The receiver discarded a sender's range that it had not reached. Even with both ranges kept, two hosts whose updates end at different epochs need never have one in common.

**Fix.** Two parts, one for the lag and one for the gaps.

1. The receiver keeps the ranges of both halves alike, each until the other host has passed it, and answers with the newest epoch of any overlap.
2. A range now starts at the last update that can have concerned that half. For a tenant with public addresses, `RecentEdits` keeps what the last 128 changes touched: a rule's group, direction, ports and prefix,
   a group's member, a port's number and addresses, an assignment's number. It lists them before an update's changes cancel each other, so an edit and its undo both count.
   Any other update concerns every half: one of a router or a shared group, a larger one, or a snapshot.

**What remains.** If the edits of both tenants concern the two halves themselves, and arrive more often than the hosts' lease renewals, the ranges are single epochs again and overlap only at a renewal.
With one tenant they overlap whenever both hosts have applied the same edit. It was not run with two.

**Cost.** An update of a tenant with public addresses copies up to 8 KiB on each switch that holds it, and the tenant keeps that much. Packets use it only in a query.
Applying one rule edit to 100 rules took 2.92, 2.91 and 2.92 µs in a tenant with a public address, and 2.46, 2.45 and 2.47 µs in one without, which keeps no list. It was not timed beside 0.4.0.

**Rejected.** Building each intermediate version of an update, which would undo the batching of edits. Tagging deltas with their epochs, which changes the relays' protocol and still leaves a gap in each update with several edits.

**Tests.** `HairpinTest.ReceiverThatAlwaysLagsAdmitsAPacketBehindACutOffGateway` and `UnrelatedEditsAdmitAPacketAlthoughNoEpochIsAppliedOnBothHosts`.
The tester's script loses none of 300 in three runs. `RecentEditsTest` checks, over random histories that arrive in batches, that no verdict has changed since the epoch that is reported for it.
