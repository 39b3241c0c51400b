# systemctl restart dropped held packets

**Found by.** An independent tester (a model).

**Symptom.** The first datagrams of a few new flows were lost at a restart, and not counted.

**Cause.** Only a handover passed on the packets that wait for a holder, an epoch or a lease.

**Fix.** On SIGINT the switch leaves them with the keeper, in `KeptSockets.packets`, and the next process judges them
again. A keeper of 0.2.0 passes the field on, and a switch of 0.2.0 ignores it.

Cost: a paused keeper can delay the exit by 1 s.

**Test.** `tests/e2e/test_systemd.py`: `test_restart_keeps_held_packets`.
