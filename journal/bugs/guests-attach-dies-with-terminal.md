# `port attach` in a terminal session left a dead device

**Found by** an independent tester (a model): as under `ssh -t`, up to 15 of 40 successful commands left no holder.

**Cause.** The command exited without waiting for its child's `setsid`, so the terminal's SIGHUP could still reach the child. The child also kept the caller's descriptors,
such as a lock, and overwrote its own with `/dev/null` if the caller had closed a standard stream.

**Fix.** The child reports through a pipe that it has left the session and closed what it inherited. The command fails if it does not. Closed standard streams are filled first.

**Cost.** None.

**Tests.** The first three in `tests/e2e/test_device_holder.py`. Real-time scheduling on one core makes the race certain.
