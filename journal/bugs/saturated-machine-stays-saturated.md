# A saturated machine stayed saturated

**Found by** a developer (a model), in [run 10 of `region`](../fleet-0.4.0.md#run-10-region-on-twice-the-machines).

**How it showed.** 29 of 102 machines had no idle time, their leases lapsed, and opens almost ceased.

**Cause.** Behind its machine's queue, a switch repeated pushes within their round trip, asked 35 peers a second for a lease, and planned at each retry. That took the CPU time which the queue needed.

**Fix, options and numbers** are in [Recovery from an overload](../overload-recovery.md).

**Cost.** Behind a queue of 200 ms or more, an open waits up to 0.5 s longer for its batch. A repetition is 35 bytes longer. After a holder's return, the lists take up to 10 s longer to become even again.

**Tests.** `LongQueueTest`, `RetryPacingTest`, `bench/overload_recovery.py`.
