# A restore in mid-upgrade raised the cluster version

**Found by.** An independent tester (a model).

**Symptom.** After a return to 0.3.0 and a second, unfinished upgrade, the newer backup made the relays refuse every switch.

**Cause.** Only another cluster's backup was refused for a higher version.

**Fix.** Any is, unless the live fleet is older than the backup and so has only missed the raise.

**Cost.** After a recovery from a backup before an upgrade, a newer backup is refused until the version has risen again.

**Test.** `RefusesAHigherClusterVersionUnlessEtcdIsOlderThanTheBackup`.
