# A paused successor kept a killed switch down for 120 s

**Found by.** An independent tester (a model).

**Symptom.** With the successor of `node restart` paused and the switch killed, nothing forwarded until the command's
timeout, and `node start` blocked despite its own.

**Cause.** The command killed the successor only at its deadline, and held the node's lock, for which other commands
waited without a timeout.

**Fix.** Once the predecessor has exited, the successor has 1 s to write the pid file; then the command kills it and
starts the switch. The wait for the lock ends at `--timeout`, with exit code 3.

Cost: a successor that is merely slow after that double fault is killed too.

**Test.** `tests/e2e/test_restart_faults.py`: `test_paused_successor_does_not_keep_a_killed_switch_down`.
