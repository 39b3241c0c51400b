# A logout removed the tables from /dev/shm unnoticed

**Found by** an independent tester (a model).

**Symptom.** After the segments were unlinked, as systemd's `RemoveIPC` does at a logout, the switches stayed healthy. Killing them was then a wipe of every copy.

**Cause.** A switch checked its file only when it started.

**Fix.** It checks every second and before it exits. If the file is unlinked, or the table is private, it copies the allocated pages to a new
file and remaps that at the same address, while the workers wait. The header is written last, so a kill leaves the table current or absent.
A handover that was offered the old file is refused. Until the copy succeeds, the switch reports a problem.

A stopped switch cannot protect its file. For it, the removal is a loss of `/dev/shm`.

**Other options.** Linux cannot link a file again once it has no name. Reporting the problem alone would have saved no table.

**Cost.** One `fstat` a second. Forwarding pauses for the copy.

**Tests.** `test_unlinked_tables_survive_a_kill_of_every_switch`, `SharedSegmentTest.UnlinkedFileIsRecreatedWithoutItsFreePages`.
