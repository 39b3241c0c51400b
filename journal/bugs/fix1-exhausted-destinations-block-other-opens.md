# Retries to exhausted SNAT destinations got a VM's other opens dropped

**Found by** an independent tester (a model), in the fix of [limits-snat-exhaustion-stalls-switch](limits-snat-exhaustion-stalls-switch.md).

**Symptom.** With 48 exhausted destinations, half of the VM's opens to another server were dropped as `classification_limit`.

**Cause.** Each destination was searched again at a fixed interval, so four to seven of them used the tenant's whole share.

**Fix.** The interval is 16 us for each port, times the port's number of searches and the shards per worker, so all searches take about a quarter of the share.
Meanwhile each open still tries the next 32 ports, so a freed port is found by the retries themselves.

**Cost.** With many exhausted destinations and few retries, an open can be refused for seconds after a single port has become free.

**Test.** `SnatLargeTest.RetriesToExhaustedDestinationsLeaveTimeForOtherOpens`.
