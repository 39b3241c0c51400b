# Holders could not refill each other for 20 s after an upgrade

**Found by** an independent tester (a model).

**Symptom.** A host died seconds after the upgrade from 0.2.0, and its holders were wiped one at a time. The connections within that host were lost.

**Cause.** Only a push makes a replica copyable, and the host had pushed while its holders ran 0.2.0. An idle port's next push took two probe intervals.

**Fix.** A switch that starts with a replica that is not copyable sends fill requests until the host pushes.

**Cost.** An empty push for each such replica, or a request every 250 ms while its host is down.

**Remainder.** A host that died before its holders' upgrade still left the replica uncopyable. Its [`known_listing` in the log](replicas-not-refilled-after-migration.md) now allows the copy.
A holder of version 0.2.0 keeps that field in its policy cache, unless it compacts the cache before its own upgrade. It then needs the push, as does a host that dies before its request commits.

**Test.** `test_holders_refill_each_other_soon_after_the_upgrade`, with `host_fails_first` for the remainder.
