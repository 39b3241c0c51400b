# Real replies that wait at a paused gateway during a wipe or migration are dropped (open)

**Found by** an independent tester (a model), as the cost of [another fix](history-other-uptime-passes-stale-outside-datagram.md). 0.4.0 delivers them, and the denied datagrams too.

**Symptom.** A gateway's pause of 0.4 s spanned a wipe of the VM's switch. 50 of 50 replies to flows that were 3 s old were dropped as `policy_denied`. The flows themselves continued.

**Cause.** A restored entry's open time may be on another clock, so `GetMinAge` takes it to be only as old as its table.

**Why the fix stays.** Without it, denied datagrams pass, which is worse than a loss of datagrams during two faults.

**Not tried.** A replica could carry the entry's age, which each holder would advance on its own clock. That changes the record's format.

**Test.** `KnownIssueReplyThatWaitedAtAGatewayDuringAWipePasses`.
