# A failed successor left the host without a switch

**Found by.** An independent tester (a model).

**Symptom.** `node restart` with a low limit of open files ended the running switch, and no other started.

**Cause.** The successor opens its I/O after it has taken the token. From then on the predecessor exited when the socket
closed, whether it was dismissed or the successor had died.

**Fix.** The dismissal is now a message. If the successor dies before it, or sends no progress for 5 s, the predecessor
kills it and executes `/proc/self/exe` again: the old program, with its process ID and limits, while the keeper holds
the sockets. It cannot simply continue, because the successor may have changed the table under its index. The successor
also checks for spare descriptors before the token, so this trigger loses nothing.

Cost: a failure after the token is like a kill, and loses the packets that the successor had.
`HandoverState.expects_progress` keeps the new messages from a switch of 0.2.0, which would exit at the first.

**Test.** `tests/e2e/test_restart_faults.py`: `test_successor_without_enough_descriptors_loses_no_packet` and
`test_switch_returns_if_its_successor_fails_after_the_token`.
