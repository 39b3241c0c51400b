# Silent owners of an address dropped flows to a healthy one

**Found by** an independent tester (a model). It was a regression of [the query window](bug-core-owner-queries-cut-neighbours.md).

**Symptom.** With 100 to 500 owners of `0.0.0.0/0` and one switch down or not yet upgraded, most of 2,000 new UDP flows a second were dropped.

**Cause.** Each silent owner held a part of the window for 20 ms, for every flow.

**Fix.** An owner that is known to be silent sends no answer, so it does not count. A query with over 16 of them asks each once.
A query also requests a replay once the other owners have answered. Before, waiting packets refilled the window only every 4 ms.

**Cost.** Only the tenant's share of the switch's time limits the messages to silent owners.

**Open.** The first change removed the loss with 200 owners, and in the upgrade with 100. With 500 on 3 busy cores, 55% and 58% are still lost
with both changes, and 49% with no silent owner. The sending switch is then saturated: the load needs a million queries a second,
and only a pass over all held packets refills the window, so a backlog lowers the rate further. Not tried: starting waiting queries
directly from answers, and one query for each switch instead of each port.

**Tests.** `SharedUdpAddressTest.ManySilentOwnersDropNoNewFlow` and `QueryWindowTest.AnswersStartWaitingQueriesDespiteASilentOwner`.
`test_many_owners_of_an_address_cost_no_new_flow_its_datagram` is expected to fail.
