# A log that was enabled again kept the old `start_time` but not the packets in between

**Found by** an independent tester (a model).

**Symptom.** A connection's `close` record had 23 of the 220 packets since its `start_time`.

**Cause.** Counting stopped with the project's last log, but only the sweeper freed the counters, seconds later, and a new log adopted them.

**Fix.** A port's counter pages are freed when its project loses its last log.

**Cost.** That edit visits each page of the project's ports once, about 8,000 for a million entries.

**Tests.** `FlowLogTest.LogThatIsReplacedAtOnceStartsItsCountsAgain`.
