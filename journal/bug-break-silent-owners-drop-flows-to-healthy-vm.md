# Silent owners of an address dropped flows to a healthy one

**Found by** an independent tester (a model). It was a regression of [the query window](bug-core-owner-queries-cut-neighbours.md).

**Symptom.** With 100 to 500 owners of `0.0.0.0/0` and one switch down or not yet upgraded, most of 2,000 new UDP flows a second were dropped.

**Cause.** Each silent owner held a part of the window for 20 ms, for every flow.

**Fix.** An owner that is known to be silent sends no answer, so it does not count. A query with over 16 of them asks each once.

**Cost.** Only the tenant's share of the switch's time limits the messages to silent owners.

**Open.** That removed the loss with 200 owners, and in the upgrade with 100. With 500 on 4 busy cores, 44% and 53% were still lost, instead
of 83%. By reading: a query with a silent owner requests no replay when the others have answered, so waiting packets refill the window only every 4 ms.

**Test.** `SharedUdpAddressTest.ManySilentOwnersDropNoNewFlow`.
