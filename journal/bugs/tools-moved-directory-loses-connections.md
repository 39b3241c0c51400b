# A moved directory lost its connection tables

**Found by** an independent tester (a model).

**Symptom.** A stopped cluster whose directory was renamed lost every connection after two minutes, if another cluster ran on the machine.

**Cause.** The other cluster's scan took the moved directory for a deleted one.

**Fix.** [The scan is gone](underlay-container-deletes-stopped-tables.md).

**Cost.** As there.

**Tests.** `test_switch_keeps_the_table_of_a_state_directory_that_it_cannot_see`.
