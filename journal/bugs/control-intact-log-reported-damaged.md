# A replaced controller reported an intact log as damaged

**Found by.** An independent tester (a model).

**How it showed.** After a partition during large writes, a controller logged `holds a record whose parts are missing` and reloaded its catalog.

**Cause.** It did not collect the parts in its own writes. If the result of the record's last entry was lost, it read that entry as a standby.

**Fix.** The collector keeps a reference to the last written part of each prefix, and copies the parts only if it later reads the log.

**Cost.** One map update for each written part.

**Rejected.** Passing its own entries to the collector like read ones: that copies and hashes every part again on the sequencer's thread.

**Test.** `demotion_test.cc`.
