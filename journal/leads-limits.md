# Suspected faults in flow logs, accounting and hosts with many ports

Independent testers and reviewers (models) noted these without a reproduction. "Read" marks a verdict that comes only from the code.

| Suspicion | Verdict | Evidence |
| --- | --- | --- |
| A new log writes a `cut` for an earlier denial. | Fixed | [Record](bugs/new-log-records-earlier-cut.md) |
| A `resume` has 0+0 packets. | Fixed | [Record](bugs/rejoined-group-resumes-without-counts.md) |
| `ShouldDefer` ignores the queue's size. | Fixed | [Record](bugs/full-flow-log-queue-omits-cuts.md) |
| A filtered backward search stops after 200 ms. | Already fixed: it continues, or the answer names the host. | [Record](bugs/api-flows-omits-newest-records.md) |
| A worker can block on the flow log's list of accounts. | Fixed: the list has no lock. | `FlowLogQueueTest.ThreadsGetOneAccountForEachProject` guards the new list; no test pauses the writer. |
| Accounts of deleted projects are never erased. | True, and changes no answer. Each takes under 200 bytes until the switch restarts. | Read |
| An ingress limit drops the packets that leave a hold queue together. | Already fixed: a packet is metered by its arrival. | [Record](bugs/known-qos-drops-backlog.md) |
| An operator's query for all projects fails for a host with a lagging tenant. | True, and no wrong answer: the host lacks an edit that the query must see, and the answer names it. | Read |
| Packets to an unused address fill the hold queue. | Fixed for streams | [Record](bugs/unused-address-fills-hold-queue.md) |
| Replays and port runs are charged to the tenant whose batch ends. | Already fixed: `WorkMeter` subtracts them from a batch's time. | [Record](bugs/limits-many-ports-input-starved.md) |
| Batches that shrink explain the losses of a switch that is short of CPU. | The shrinking is fixed. That it caused those older losses was not shown. | The same record |
| `gcm_key_data` grows in libipsec-mb 1.4. | Fixed | [Record](bugs/ipsec-library-layout-differs.md) |
| One call applies every port's placement, and a plan visits every port. | Real, and open | [Record](bugs/limits-many-ports-hold-forwarding-thread.md) |
| `exempt_ports` has no bound. | Real, and open, as part of that bug. At the sequencer's estimate of 10 µs a change, 45,000 would delay edits by 450 ms. The exemptions must be in the epoch that removes the holder, so they cannot simply be split. | Read; the tester's one try caused no takeover. |
| Three more blocking locks are not listed. | Real, and now listed: a gateway's table of fragments, the recovery of announcements, and the ports' rows. | Read |
