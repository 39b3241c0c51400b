# A restart dropped SNAT replies that waited for the index of a very large table

**Found by** an independent tester (a model), in the fix of [limits-snat-index-scan-freezes-switch](limits-snat-index-scan-freezes-switch.md).

**Symptom.** With 900,000 flows and 26 MB/s on a recent one, three of four restarts lost 151 to 3,473 replies as `queue_full`, on a busy machine. 0.4.0 lost none, but stopped every tenant of the host instead.

**Cause.** The replies waited in the port's hold queue of 8 MiB until the sliced scan reached their entry, after 0.35 to 1 s. Nearly all of that time goes into hash table insertions.

**Fix.** A second scan alternates with it, and adds only the hints that packets wait for. It reads 32 times as many pages in a step, and one pass serves all waiting flows, up to 4,096.
So a reply waits for at most a sixteenth of the time, and like before only in the tenant's slices.

The scan could also meet a closed connection's tombstone before the live connection with the same public tuple, and drop that one's replies. Such a hint now counts only once the index is complete.

On an idle machine the original case loses nothing either way. At three times its rate, alternating runs lost 10,046, 9,844 and 5,145 of 90,000 replies without the fix, and none with it.

**Cost.** While replies wait, the whole index, which new connections need, is built at half the speed.

**Rejected.** A search for each waiting flow takes about 6 ms, which doubles the wait of many. Building the index before the handover would not help after a kill.

**Test.** `SnatLargeTest.IndexIsRebuiltInSlicesAndWholly`.
