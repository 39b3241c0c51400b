# `upgrade status` denied an upgrade while the active controller ran 0.4.0

**Found by** an independent tester (a model).

**Symptom.** It printed "no upgrade is in progress", and `upgrade finish` succeeded, although the cluster stayed at version 4.

**Cause.** The command compared the version with the newest that the active controller knows.

**Fix.** It also compares with its own release's, and names the controller as outdated. The tests' `wait_until_upgraded` had the same mistake.

**Test.** `test_an_active_controller_of_0_4_0_counts_as_outdated`.
