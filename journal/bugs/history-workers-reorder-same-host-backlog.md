# With several workers, a backlog within one host was reordered

**Found by** an independent tester (a model).

**Symptom.** After a kill and a start of a switch with 8 workers, up to all of 32 flows between its own ports arrived out of order.
After a pause, new flows did.

**Cause.** Different workers replay slices of one flow, and their tickets order the sends. That had two gaps.

- A worker kept its ticket while it went on to other shards. Its later replays then left before another worker's earlier ones.
- A packet to another shard travels in its worker's own inbox. If the receiving port held it too, the workers' race decided the order.

**Fix.** A worker sends its output and returns its ticket before it locks another shard. From a shard that has held or replayed a
packet, packets for other shards go through a queue that all workers share.

**Cost.** While packets are held, a worker sends once for each shard instead of each batch, and copies packets between shards once more.
An edit may take effect between two shards of such a batch. Otherwise, two flag tests for each shard of a batch.

**Second fix.** Tickets timed out after 100 ms, so a paused worker was overtaken. They are gone: a worker that holds or replays a packet
sends before it unlocks the shard ([worker-independence.md](../worker-independence.md)).

**Test.** `test_backlog_within_one_host_stays_in_order_after_a_crash`, `test_a_paused_worker_is_not_overtaken`.
