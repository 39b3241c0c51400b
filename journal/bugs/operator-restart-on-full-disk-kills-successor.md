# On a full file system, a restart killed the new switch

**Found by.** An independent tester (a model).

**Symptom.** `node restart` waited for its whole timeout, killed the successor that had taken over, and started a third
switch that no command could find.

**Cause.** The pid file was the only sign of success, and replacing it atomically needs a free block. Other roles
removed their pid files between the stop and the start.

**Fix.** If the replacement fails, the file is overwritten in place. A restart keeps the files, and first rewrites them
for the running process: if that fails, as on a read-only or copy-on-write file system, it refuses before anything
stops. A started process that cannot be recorded is killed.

Cost: a pid file may end with several line ends. After `node stop`, `node start` still needs two free blocks, and fails
without them.

**Test.** `tests/e2e/test_restart_faults.py`: `test_restart_needs_no_free_space_for_pid_files` and
`test_restart_is_refused_while_the_cache_cannot_be_written`.
