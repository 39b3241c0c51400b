# With 45,000 ports on a host, one handler holds the forwarding thread for up to 300 ms (open)

**Found by** an independent tester (a model), and measured as the CPU time between two calls of `epoll_wait`.

**How it shows.** Beside all 15 loads of `heavy-tenants`, no turn of a switch's event loop took 15 ms. With 45,000 ports on one host, turns took 40 to 100 ms every 0.5 to 2 s, and up to 293 ms while two holders were replaced. No packet was lost.

**Cause.** Some work visits every port in one call. In a profile of that replacement, `HolderPlanner::MakePlan` had 32% of the switch's time, `Dispatcher::ApplyCommit` 13%, and the metrics 13%, mostly in `CountMissingHolders`.

**Fix to try.** None has been tried. Keep counts for each holder that streams update as they change, so that a plan and the metrics visit no port. Slicing a plan instead would mix states of different times in one request.
A placement could be applied to each port at its next use, as an outdated shard's is.

**Test.** `limits-many-ports-hold-forwarding-thread` in tests/open_bugs.
