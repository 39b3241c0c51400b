# `node restart` beside a paused worker stopped the whole switch

**Found by** an independent tester (a model).

**How it showed.** With one idle worker stopped for 8 s, a planned restart stopped another worker's connection for as long, and the lease lapsed.

**Cause.** To export its state, the control thread stopped all workers and joined them without a timeout. The offer to the successor, and the check of a lost segment, also waited for a stalled shard.

**Fix.** The control thread posts a probe to each worker, and continues until all have answered. It then suspends them, instead of joining them. If one is not suspended within 10 ms, the others resume and it probes again, with a timeout that doubles up to 320 ms.
The successor waits for 30 s. The offer and the check skip their exclusive work while a shard is stalled.

**Cost.** One more round trip between threads before a handover, during which packets are forwarded.

**Test.** `test_restart_waits_for_a_paused_worker_without_stopping_the_switch`, with and without a locked shard.
