# One tenant's owner queries dropped another tenant's connections

**Found by** an independent tester (a model).

**Symptom.** Within 6 minutes of a start, a tenant opened 60,000 UDP flows a second to an address with 17 owners, or 200,000 to one with 2.
A neighbour's new connections within that host were dropped as `holder_timeout`.

**Cause.** Answers share one socket with the holders' acknowledgements. The rate limit counted neither a query's first 17 owners nor resends,
and a backlog caused resends.

**Failed attempt.** A leaky bucket of 200,000 messages a second, with a refund for each answer. The switch read answers more slowly than that
while it replayed held packets, so the socket still overflowed.

**Fix.** A window: a tenant's shard starts no query while it awaits 1,024 answers, and its packets wait. From 256, resends are 40 ms apart.
This replaces the rate limit, so no load makes a query omit owners.

**Cost.** A tenant that needs more answers than the switch can read loses its own packets after 2 s. With the cluster and the load on 3 busy cores:

| Flows a second | Owners | The tenant's loss | The neighbour's loss and longest wait |
| --- | --- | --- | --- |
| 60,000 | 2 | none | none, 0.03 s |
| 60,000 | 17 | 58% | none, 0.67 s |
| 200,000 | 2 | 44% | none, 0.44 s |

The window caused [a regression](break-silent-owners-drop-flows-to-healthy-vm.md).

**Limits.** The window is per sending switch. Very many that flood one owner were not tested.

**Test.** `SharedUdpAddressTest.BurstOfNewFlowsLeavesFewQueriesUnanswered`.
