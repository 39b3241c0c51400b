# A connection that returned to a logged group resumed without its counts, or without a record

**Found by** an independent tester (a model).

**How it showed.** A port leaves the logged group, which cuts a connection, and joins it again. The `resume` had 0+0 packets after a `cut` with 123+63. An idle connection got no `resume` at all.

**Cause.** The counters, which also remember the cut, were freed as soon as no log selected the connection.

**Fix.** A cut connection keeps them. It has no traffic meanwhile, so they stay exact. If it is allowed again while no log selects it, they are freed without a record.

**Test.** `FlowLogTest.ReturnToTheLoggedGroupResumesWithTheCountsOfTheCut`.
