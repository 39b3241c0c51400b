# Cached records kept a new one out of the update log

**Found by** an independent tester (a model).

**Symptom.** After a neighbour's 64 MiB of edits, a cut-off switch was killed before it had cached a new tenant of 700 kB. That tenant stalled until the switch reached a relay.

**Cause.** A full log omitted every record of over 256 KiB, even if the cache had all its pages.

**Fix.** Such a record replaces the oldest pages if the cache has all of those. One is freed for each that is added, so no slice frees more than it writes.

**Cost.** Those pages are not retained for their 10 s. A record that is larger than all cached pages together is still omitted from a full log.

**Test.** `LargeRecordReplacesOnlyCachedRecordsOfAFullLog`.
