# A worker delivered denied packets after `wait=enforced` had returned

**Found by** an independent tester (a model).

**How it showed.** With four workers on busy cores, 39 of 450 denials were followed by denied packets, up to 38 ms after
the response.

**Cause.** A worker judges packets under the shared lock and sends them without it. Worker 0 applied and reported an
epoch in between.

**Fix.** Each update starts a barrier, which passes once every worker has sent or dropped the VM frames that it had
then, on the VM link and on TUN devices. Reports name no later epoch than that of the oldest open barrier. The answer to
a deletion of connections waits for a barrier too.

**Cost.** Two stores for each batch of frames. On a busy switch, a report waits for the batches in progress, polled
every 100 us.

**Not chosen.** Sending under the lock, or delaying the next update. One slow send would then keep every tenant's edits
waiting.

**Test.** `test_deletion_is_not_confirmed_while_a_worker_has_its_packets` and
`VmOutputTest.BarrierWaitsOnlyForEarlierFrames`.
