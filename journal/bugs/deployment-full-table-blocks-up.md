# A full connection table blocked `up` and `node restart`

**Found by.** An independent tester (a model).

**How it showed.** After tenants had filled one host's table, every `up` timed out and stopped all nodes, and a rolling restart stopped at that
switch.

**Cause.** Both commands waited for `/healthz`, which a full table fails, and the table survives a restart.

**Fix.** They no longer wait for a switch whose only problem is a full table. `/healthz`, `node list` and `status` still report it. See also
operator-up-never-recovers-damaged-member.md.

**Cost.** None.

**Test.** `test_full_table.py`.
