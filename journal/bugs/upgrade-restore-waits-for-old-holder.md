# The first switch upgraded from 0.1.0 never finished its restore

**Found by** `test_device_of_the_released_version_survives_the_upgrade`, in 3 of 4 runs.

**Symptom.** `node restart` timed out on the first switch, which reported a restore and a silent holder.

**Cause.** Since holders refill each other, a restore ends only with a current answer from every holder. If the host's first holders were listed
before the restore ended, it waited for a switch that still ran 0.1.0 and could not answer.

**Fix.** A restore awaits no answer from a holder that was listed after the table's start and the port's binding. No earlier table can have allowed it to copy.

**Cost.** None.

**Tests.** That test, and `ImportTest.RestoreDoesNotWaitForHoldersThatAreNotUpgraded`, which was seen to fail with the fix reverted.
