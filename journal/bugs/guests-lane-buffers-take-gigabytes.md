# With several workers, each flooding tenant took up to 256 MiB

**Found by** an independent tester (a model).

**How it showed.** Eight tenants each flooded one connection, with small and large `UDP_SEGMENT` batches in turn. A
switch with two workers grew from 2 MiB to 1,263 MiB in 30 s.

**Cause.** A large batch keeps a whole set of receive buffers, 32 of 64 KiB, but was charged only for its own bytes. The
sets are recycled, so all of their pages became resident. The pool of unused batches had no limit, and was freed only if
every queue was empty at one instant each minute.

**Fix.** A set of buffers records how far messages have reached into it, and a queue is full at 8 MiB of resident
memory. The pool keeps at most 16 MiB. The sets are mapped directly and without huge pages, so that the record is true
and a freed set returns its memory. The same floods now take at most 83 MiB.

**Cost.** A comparison for each received message, and a sum of 32 numbers for each batch. After large messages a queue
holds fewer batches, and the rest of the backlog stays in its socket. That is the likely, unconfirmed reason why parallel TCP
streams through TUN devices fell from 26 to 13 Gbit/s ([cost-of-fixes.md](../cost-of-fixes.md)).

**Not chosen.** Charging every set at its full 2 MiB, which leaves a queue of bulk traffic a few batches deep.

**Test.** `LaneMemoryTest`, which retained 67 MB for one queue, and 403 MB after five of six had been drained.
