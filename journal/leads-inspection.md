# Suspicions about queries, deletions and counters

Independent testers and a reviewer (models) listed these without a reproduction.

## Real, and fixed

| Suspicion | Result |
| --- | --- |
| A host that was reported as unanswered runs the deletion when it resumes | Reproduced with two paused switches. See below. |
| With duplicated packets, a deletion counts more responders than connections | Reproduced. A late SYN leaves a note beside its connection. The scan counted the note if it came after the deleted connection, and kept it if it came before. A deletion now removes both at once (`InspectionTest.DeletionCountsAConnectionWithADuplicateSynOnce`). |
| Listings and dry runs do not warn of a restoring host | [Fixed](bugs/history-dry-run-undercounts-during-restore.md). |
| A query is broadcast only once, and a leaf's new session discards it | [Fixed](bugs/tools-query-lost-at-relay-change.md). |
| A large dry run got no answer from 7 of 500 hosts within 5 s | Very probably the same. A controller stops waiting for a silent host after 1 s, so those hosts kept reporting, and overload makes switches change relay. The run with 500 hosts was not repeated. |
| A connection whose initiator lost its entry is never listed again | [It is listed from its next delivered packet on](bugs/switch-one-ended-flow-misreported.md). |

**The late deletion.** A query had no deadline, so it could end connections that opened long after its response. A deadline on the wall clock
would depend on synchronized clocks. Sparing the entries of later epochs fails when the epoch has not changed. So a deletion has two rounds.
The first announces it, and starts 6.5 s on each switch's own clock, after which the switch refuses or stops the scan. The second goes only to the
switches that answered, and the controller outwaits that time for one that then falls silent. It costs one round trip, about 1 s if a host has
just stopped, and 6.7 s if one stops between the rounds. The tests are `test_paused_switch_runs_no_deletion_after_its_response` and
`QueryServiceTest.LateOrUnannouncedDeletionDeletesNothing`.

## Not a fault

**A datagram in flight during a deletion creates the responder's entry afterwards.** It is judged by the current rules, and needs the admission gate.
The result is that of a datagram sent just after the deletion, which opens a new connection. The flow is listed once the responder sends.

## Limits of the loss reports

| Limit | Why it stays |
| --- | --- |
| `receive_overflow` is an estimate with GSO, and is divided among tenants that share a queue | The kernel reports one number of dropped messages for a socket, without their sizes or contents. |
| `tunnel_loss` is divided among a path's tenants, and duplicates offset it | Exact values need counters for each tenant and peer at both ends, and a sequence number for which the header has no room. Not attempted. |
| Frames sent within 50 ms of a VM socket's close count as delivered | The send succeeds. Even a check before each frame would miss those that are queued in the socket when it closes. |
| With 500 active peers, a partial loss can take several rounds of 250 s to show | The count is late, but right. Checking every peer each second would cost 2M messages a second in the fleet. Not changed. |
