# On a stalled disk, a restart stopped the forwarding

**Found by.** An independent tester (a model).

**Symptom.** With writes to `state_dir` blocked, `status` was OK, and `node restart` stopped the host's forwarding after
30 s.

**Cause.** The successor reported its timeout as "no switch can hand over", which lets the command stop the running one.
That cannot exit while its write blocks. Only a write that returned was reported.

**Fix.** The timeout is a failure, which leaves the switch running, and so is a cache whose last write failed. A switch
reports a problem when no queued cache write has finished for 10 s.

Cost: such a switch restarts only after its disk is repaired, or by `node stop` and `node start`. One of 0.2.0 whose
write failed is still stopped first, because it may never recover.

**Test.** `tests/e2e/test_restart_faults.py`: `test_restart_on_a_stalled_disk_leaves_the_switch_forwarding`.
