# A recovery during the upgrade locked out the controllers of 0.2.0

**Found by** an independent tester (a model).

**Symptom.** After a restore into an empty etcd, the controllers that were not yet upgraded answered 503, `etcd holds format_version 3`.

**Cause.** The restore kept the head's version, and a missing or malformed head got the newest.

**Fix.** It writes version 2 then. The active controller raises it as usual.

**Cost.** None.

**Test.** `BackupTest.RestoreIntoAnEmptyStoreWritesTheCompatibleVersion`.
