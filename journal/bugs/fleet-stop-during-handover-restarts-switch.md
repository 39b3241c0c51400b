# `node stop` late in a handover started the predecessor again

**Found by** an independent tester (a model), in the unreleased code that recovers from a failed successor.

**Symptom.** `node stop` ran while a successor was writing its pid file, and exited with 0. The predecessor started again, sometimes
without a pid file.

**Cause.** The successor had no handler for SIGTERM yet. It exited at once, which its predecessor took for a failure.

**Fix.** Before it records itself, the successor handles SIGTERM: it stops waiting for the pid file, dismisses the predecessor, and then
stops as any switch does. Taking the node's lock in `node stop` would not suffice, because a successor can outlive the command that
holds the lock.

**Cost.** If the disk is stalled, such a stop takes the 5 s until SIGKILL.

**Test.** `test_stop_late_in_a_handover_ends_both_processes`.
