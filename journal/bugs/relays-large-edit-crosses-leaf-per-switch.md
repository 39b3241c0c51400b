# A large edit crossed to a leaf once for each switch

**Found by** an independent tester (a model).

**How it showed.** A group of 2.7 MB became 107 MB for 40 hosts behind one leaf. At 300 Mbit/s a third of them were fenced, and a neighbour
lost packets.

**Cause.** Only updates of up to 64 KiB were shared. Larger ones, snapshots, preloads and queries went to each channel in fragments of its
own.

**Fix.** The link to a leaf has a cache of chunks with content-defined boundaries (`chunk_cache.h`). It lies below all four kinds of
message, and finds the same bytes at any offset. The sender's shared windows count only the bytes that cross. The same case now sends 3.0 MB
and loses nothing. The neighbour's edit took 1.0 s, with 40 switches on four cores of a busy machine.

**Cost.** Up to 32 MiB in a relay that has leaves, and in a leaf for each relay that it has used. The relay still copies and compares each
switch's bytes, but no longer encrypts them. A leaf announces that it reads the new frame, so versions can be mixed. Without leaves, each
switch still needs its own copy.

**Rejected.** Raising the limit of a shared update: one message of megabytes would block the grants of every switch, and snapshots would
gain nothing. Caching whole fragments: one small delta ahead of the large one shifts them all.

**Test.** `LargeEditCrossesToTheLeafOnceAtAnyOffset`, `SmallEditsThatAccumulateCrossToTheLeafOnce` and `ChunkCacheTest`.
