# `up` takes a draining controller for a running one, fails, and leaves it stopped (open)

**Found by** an independent tester (a model). Promise codes and line numbers are the tester's. No fix has been tried. The test is `operator-up-skips-draining-controller` in tests/open_bugs.

**Class** B (minor: a second `up` should start it). **Needs** an interrupted `node restart`, or any SIGTERM, followed by `up` within the drain of up to 2.5 s.

**Promise** OP2: run again, `up` "starts what is not running" and "returns when all are healthy".

**Steps** Keep one idle API connection to controller-0, send it SIGTERM, and run `up` at once.

**Expected** Exit code 0 with three controllers, as after a wait (`--control`).

**Got** Exit code 1, with the log of a normal shutdown, and controller-0 stays stopped (2 of 2 runs).

**Cause** src/cli/cluster/node_process.cc:129 (`SpawnNode`) skips any live process, and `RetryIfMemberExits` in lifecycle.cc starts only etcd members again.

**Fix** Start any node once more if it exits during the wait and this command did not spawn it.
