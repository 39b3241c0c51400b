# A repeated restore ended the quarantine of public addresses

**Found by.** An independent tester (a model).

**Symptom.** After two restores of a backup without an external network, another project got a floating IP and the
replies to the first project's request.

**Cause.** A restore wrote quarantine rows only if the backup or the live fleet had a public prefix. The first restore
removed the prefixes, and the second dropped its rows.

**Fix.** It omits the quarantine only if the current catalog proves that no address was in use: no prefix and no
quarantine row. That covers a subnet that was just deleted, and a lost etcd.

**Cost.** After a disaster recovery, or a restore from another cluster, a first external network waits 180 s for its
addresses.

**Test.** `QuarantineLastsUnlessNoPublicAddressCanHaveBeenInUse` in `src/cli/backup/restored_catalog_test.cc`.
