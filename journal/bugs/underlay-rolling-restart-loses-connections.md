# After /dev/shm was full, `node restart` ended connections

**Found by** an independent tester (a model).

**Symptom.** With four switches in private memory, `node restart --role switch` exited with 0, and lost a quarter of 800,000 entries.

**Cause.** Each of those restarts is a wipe. The command waited only for `/healthz`, which ignored the replicas that a switch holds,
and with `--batch-size` it wiped several switches at once. One moment without room also made a table private for good.

**Fix.** There are three parts.

- `node restart` recognizes a switch that would lose its table, by its health problem or its empty `state_dir`. It restarts that
  switch alone, and waits before and after until none of its replicas is missing. At the timeout it exits with 3.
- A holder counts a replica as missing until it is complete, not until its first push. After a wipe it is unhealthy while its replicas
  arrive, so that a rolling reboot can wait for `/healthz`. That ends after 1 s without progress: a replica that no switch can fill must not
  make every holder unhealthy. `status` still reports that replica.
- A private table [returns to `/dev/shm`](review-unlinked-segment-goes-unnoticed.md) once twice its size is free there.

**Cost.** A wiped switch is healthy later. While one of its holders, or a host for which it holds replicas, is down, `node restart`
stops at a switch whose table is private.

**Tests.** `test_restart_wipes_private_tables_one_by_one_and_only_with_replicas`,
`test_private_table_returns_to_shared_memory_that_has_room_again`, `ReplicaRetentionTest.WipedHolderReportsItsRefillUnlessNoSwitchCanFillIt`.
