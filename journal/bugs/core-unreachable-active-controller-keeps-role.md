# An active controller that the standbys cannot reach keeps its role, and they commit no edit (open)

**Found by** an independent tester (a model). Promise codes and line numbers are the tester's. No fix has been tried. The test is `core-unreachable-active-controller-keeps-role` in tests/open_bugs.

**Class** B (no edits). **Needs** one partial partition: the active controller reaches etcd, but not the other controllers.

**Promise** CP7 (one controller is unreachable: "edits resume within 1 s"), API1 ("Any controller answers").

**Trigger** Cut the active controller off from both standbys, and send writes to the standbys, as clients must if they cannot reach it either, or have one address.

**Expected** 201 within 1 s, as with `--control`, which cuts it off from etcd too.

**Got** Only 503, each after 4 s, for all 20 s. Clients that reach the active controller are not affected. CP33 and the fix of control-isolated-standby-healthy only report this state.

**Cause** src/control/sequencer/standby.cc, `FindTakeoverCause`: a standby takes over only if `head` stops advancing. `IsActiveControllerUnreachable` is no cause, so src/control/controller/request_router.cc:101 retries until its deadline.

**Fix to try** Let a standby take over if the active controller is unreachable for 0.5 s and it hears a majority of the controllers (itself included). One isolated standby then cannot, so the role does not flap.
