# Leads about restarts

Suspicions of independent testers (models), most of them from reading the code.

| Lead | Verdict |
| --- | --- |
| A paused successor that has the token blocks its predecessor without a timeout. Seen once as 10 s without forwarding. | Real, and fixed: after 5 s the predecessor kills it and starts again. `test_switch_returns_if_its_successor_fails_after_the_token`. |
| `node start` waits for the node's lock without a timeout. | Real, and fixed. `test_paused_successor_does_not_keep_a_killed_switch_down`. |
| After EMFILE, a waiting successor makes the loop spin. | Real, and fixed: the listener rests for 100 ms. `test_switch_without_descriptors_does_not_spin_on_a_successor`. |
| A quiet switch stays unhealthy after its disk has room again. | Real, and fixed. `CacheWriterTest.RepeatsAFailedWriteWithoutAnotherEdit`. |
| The queue of cache writes has no bound: 5.7 kB for each edit on a stalled disk. | Real, and fixed: once a write has waited for 30 s, updates are skipped and what they replace is freed on the policy thread. The file is rebuilt when the disk resumes. `CacheWriterTest.StalledQueueStopsGrowingAndCatchesUp`. |
| A paused keeper delays the next start by 1 s, and its queues are discarded. | True by reading, and intended. It takes a kill of the switch too. A paused keeper cannot pass its sockets on, and they hold the addresses, so it is killed. That loses packets, as any kill may, and no connection: `test_switch_survives_faults_of_its_keeper`. |
| A kill during an upgrading `systemctl reload` leaves the unit reloading. | By reading, the cause of [the failed reload](bugs/deployment-failed-reload-delays-restart.md): the command waited for a process that had exited. Not reproduced separately. |
| `systemctl restart` during that reload leaves the unit stopping, with the successor running. | Real, and [fixed](bugs/stop-signal-lost-in-handover.md). The first step only cut the stop timeout from 90 s to 10 s. |
