# After a restore, a port's next update released a live SNAT block

**Found by** an independent tester (a model).

**Symptom.** `snat_port_count` was lowered and raised after the backup. The restore kept the new block, but the port's next update, or the end of the quarantine, ended its connections.

**Cause.** The restore appended the live block after the backup's released one, so the port had one too many, and an update releases the last. A live block with the range of a released one was not kept at all.

**Fix.** The restore keeps only as many released blocks as the port's count leaves room for, and a live block replaces a released one of its range.

**Test.** `ALiveSnatBlockOutlastsTheBackupsReleasedOnes`.
