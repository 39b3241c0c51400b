# After a wipe, one tenant's traffic overflowed its neighbours' hold queue

**Found by** an independent tester (a model).

**How it showed.** While a wiped switch loaded a large policy, four ports of one tenant sent 48 MB. About half of a
neighbour's 100 segments were dropped as `queue_full`, and its `drops` showed nothing.

**Cause.** Packets from and to a port that the switch does not know yet were charged to tenant 0, so all tenants shared
one tenant's 24 MiB, which three ports fill. The drops were counted for tenant 0 too.

**Fix.** Such ports share 192 MiB, and each may hold a sixteenth of what is free, up to its usual 8 MiB. Busy ports
therefore always leave room: beside 40 of them, each port can still hold over 1 MiB. A port's drops are added to its
tenant's count once the port is known. This also covers migrations and preloads.

**Cost.** A flooded switch may hold more memory for up to 2 s. Those drops have no samples for their tenant.

**Not chosen.** Evicting from the longest queue, which would have to remove packets from a replay in progress.

**Test.** `HoldQueueIsolationTest`, for both directions.
