# Earlier pauses slowed a takeover to 2 s

**Found by.** Two independent testers (models); the other report is history-failover-slows-after-pauses.

**Symptom.** With one controller paused at a time, the ninth failover took 2 s.

**Cause.** Each demotion doubled a controller's grace period, up to 4.8 s. That is needed only if every successor
repeats a long computation.

**Fix.** The period doubles more than once only if the controller's thread has just used 160 ms of CPU time between two
writes. One doubling stays, to damp false takeovers on a busy machine.

**Cost.** One read of the thread's CPU clock for each etcd write.

**Test.** `EarlierPausesDoNotDelayATakeoverPastOneSecond` in `src/control/sequencer/takeover_test.cc`.
