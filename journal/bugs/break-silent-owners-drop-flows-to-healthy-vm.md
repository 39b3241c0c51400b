# Many owners of an address dropped new flows to a healthy one

**Found by** an independent tester (a model). It was a regression against 0.2.0, which asks no owner, and
[the query window](core-owner-queries-cut-neighbours.md) made it worse.

**Symptom.** With 100 to 500 owners of `0.0.0.0/0` and one switch down or not yet upgraded, most of 2,000 new UDP flows a second were dropped.
From 500 owners it needed no silent one.

**Causes.** Each silent owner held a part of the window for 20 ms, for every flow. Each owning port cost a query and an answer.
And only a whole pass over the held packets refilled the window, so a backlog lowered the rate at which it drained.

**Fix.**

- One message asks up to 64 owners on one switch. Its shards pass the message on, and the last answers for all that have no entry.
  The message lists the ports, so the two switches need not agree on the policy, and silence is still recorded for each port.
- An owner that is known to be silent does not count in the window. Only one query in 4 ms asks it. If it answers, the other queries ask it too.
- The hold queue pauses after each slice of 512 packets instead of after the pass, as it does for the classifier, so each slice refills the window.

Datagrams lost in 5 s of load, in one run each, with the whole cluster and the load on 3 cores:

| Owners | Their switches | Flows a second | Before | Groups alone | With the pauses |
| --- | --- | --- | --- | --- | --- |
| 500 | 1 | 2,000 | 17% | 0 | 0 |
| 500 | 1 | 8,000 | 91% | 0 | 0 |
| 2,000 | 1 | 2,000 | 95% | 0 | 0 |
| 2,000 | 2, one down | 2,000 | 94% | 0 | 0 |
| 1,000 | 25 | 2,000 | 79% | 0 | 0 |
| 100 | 100 | 2,000 | not run | 16% | 0 |
| 500 | 50 | 6,000 | not run | 61% | 29% |

**Cost.** A flow still takes about 0.1 µs for each owner at either end. The window now covers up to 65,536 owners, so one refill can take
a shard 6 ms if a tenant has 64 owners on each switch. With 30,000 flows a second to 2,000 owners, a neighbour's new flow took a median
of 6 to 8 ms instead of 1 ms, at most 49 ms instead of 33, and none was lost. Counting a full group four times in the window cut that median
to 2 ms, but lost 19% of 4,000 flows a second that otherwise all arrive, so it was not kept.

**Failed attempt.** Leaving silent owners out of the window, and a replay after the last expected answer, were enough only up to 200 owners.

**Not chosen.** A queue of waiting queries that answers start. Under overload it would start those whose packets are about to time out,
and it would need its own fairness among ports. The short pauses already keep the sender busy.

**What remained.** Each flow still costs a message to each owning switch, and the sender above managed about 200,000 a second. Avoiding that needs
an index, at every switch, of the peers with which each port has flows. It would have to follow every insertion and survive restarts,
and an error in it would misroute a flow. It was not built. `test_owners_on_many_switches_cost_no_new_flow_its_datagram` was expected to fail.

**Tests.** `test_many_owners_of_an_address_cost_no_new_flow_its_datagram`, `SharedUdpAddressTest.ManySilentOwnersDropNoNewFlow` and `QueryWindowTest`.
The first of these once sent 2,000 flows a second, which takes two switches over half a core each, so it failed on a busy machine. It now awaits each burst
and bounds the tunnel datagrams for a flow. `ManyOwnersCostNoNewFlowItsDatagram` has the former rate, in virtual time.

**Fixed** by [pins](../pins.md), which replaced the mechanism above. No flow costs a message to an owner. `test_owners_on_many_switches_cost_no_new_flow_its_datagram` passes.
