# The update log pushed the table out of shared memory

**Found by** an independent tester (a model).

**Symptom.** With a `/dev/shm` of 16 MiB, seven edits of 1 MB were followed by 60,000 flows. The table moved to private memory, and a kill lost its connections.

**Cause.** [The log](relays-cache-lacks-port.md) could take half of the file system, and kept that room when the table needed it.

**Fix.** The spare room is the free space beyond half of the file system. The log grows to an eighth of it at most. Once there is none, the log shrinks to
512 KiB, by 256 KiB in each poll, whether or not the cache has its records.

**Cost.** The full 64 MiB need a `/dev/shm` of over 1 GiB. While the log exceeds 512 KiB, worker 0 calls `fstatvfs` up to once a millisecond.
Shrinking is not synchronous: a table that takes the file system's whole free half between a few polls can still find part of the log there.

**Not chosen.** Freeing log pages inside a failing allocation: any worker allocates, and only worker 0 may touch the log.

**Test.** `TakesLittleSpareRoomAndReturnsItToTheTable`.
