# A 503 took almost 8 s

**Found by** an independent tester (a model).

**Symptom.** A write waited for the relays, and etcd lost its majority 3.5 s later. The 503 came after 7.7 s instead of 5.

**Cause.** The router repeats a request for 4 s, and the sequencer gives each attempt its full 5 s.

**Fix.** From 5 s on, the router ends a repeated attempt with "may or may not take effect" once `head` has stood still for 1 s, or this controller has a problem.

**Rejected.** A fixed limit of 5 s: a large write or a deletion of connections may take longer in a working cluster.

**Test.** `ARepeatedAttemptEndsSoonAfterTheDeadlineOnlyIfTheLogHasStopped`.
