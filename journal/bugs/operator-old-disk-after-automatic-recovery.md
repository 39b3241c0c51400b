# After the automatic two-disk recovery, a returning old disk was trusted

**Found by.** An independent tester (a model).

**How it showed.** Two disks were replaced beside a lagging survivor. One old volume then returned, passed the check, and at the next cold start made
a current member delete its data.

**Cause.** The new disks' counters continued from what the survivor knew, which was less than the lost disks had reached.

**Fix.** A member that completes a quorum from an empty or copied disk raises the counters' base (`stamp_counters.h`): by 2^30 at least, and to the
wall-clock time. A disk below the base, whose member has published a counter above it, counts as empty, so it cannot even complete a later quorum.

**Cost.** One more key in etcd.

**Test.** `test_a_disk_from_before_an_automatic_recovery_rejoins`.
