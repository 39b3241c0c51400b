# Two dead holders stop all opens between two healthy hosts for as long as they cannot be replaced (class B, regression of fd130ffc) (open)

**Found by** an independent tester (a model). Promise codes and line numbers are the tester's. No fix has been tried. The test is `fix5-two-dead-holders-stop-opens` in tests/open_bugs.

**Trigger.** (a) 7 hosts: the controllers are down, and two holders of host-0 are killed. (b) `--small`: 3 of 5 switches are killed, and the whole control plane is healthy. Neither end is on a failed host. Also 2 of 4 without controllers.
**Promise.** CP8 (controllers down: new connections work) and CN20's list of waits in 0.4.0, where only opens within a host or on a reversed tuple wait. The commit rewrites connections.md for it, and loosens the audit and the simulator to excuse it; guarantees.md's table still says "work".
**Expected.** Opens complete, as in 0.4.0 (1 to 2 ms; `--previous`) and with one dead switch fewer (`--control`).
**Got.** After the first 100 ms, every TCP connection that a VM of host-0 opens and every UDP flow towards it fails, for as long as the fault lasts.
**Cause.** src/switch/replica/replicated_port.cc, `CountLateHolders`: `has_failed_holder` excuses only one holder, although each dead one already counts as one of the three failures. In (b) `GetMinHolderCount()` is 2, so the dead holders are never delisted either.
The wait buys nothing in (b): both surviving hosts have the entry, and no other copy can be made.
**Fix to try.** Count the failed holders: excuse every holder that `HasStalled` (1.5 s) while this host's link works (the peer or another holder answers). Then restore the audit's case `("kill", 4, False, False)` and `may_await_holders`.
