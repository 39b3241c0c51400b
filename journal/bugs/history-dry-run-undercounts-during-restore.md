# Dry runs and listings omitted connections during a restore

**Found by** an independent tester (a model).

**Symptom.** Just after a migration or wipe, a dry run counted from 0 to 43,992 of 50,000 connections, and named no host.

**Cause.** Only a deletion asked whether the switch was restoring, or whether a port had migrated meanwhile.

**Fix.** Every query that reads entries passes one gate, `QueryService::TryStartQuery`: it waits up to 2 s for the restore, and
then answers with `was_restoring`. For every scan, the controller also names the new host of each port that migrated after the
request began, whose connections may be missed or counted twice. Connections that have lost their initiator's entry are in [their
own entry](switch-one-ended-flow-misreported.md).

**Cost.** Such a query takes up to 2 s longer.

**Test.** `test_scans_name_a_host_that_is_restoring` in `tests/e2e/test_query_completeness.py`.
