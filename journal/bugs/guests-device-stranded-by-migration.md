# Migrations stranded a TUN device

**Found by** an independent tester (a model). A device passed nothing after its port had been to another machine and back, or had left a dead switch. `port attach` said "already attached".

**Cause.** The holder knew one switch, and only that switch could name another. It cannot if it is on another machine, dead, paused or cut off, or no longer holds the tenant.

**Fix.** The holder listens at an abstract socket that is named after its cluster and port. Every 250 ms, a switch that has a TUN port without a device sends its own address and
epoch there. The holder follows the highest epoch, so a cut-off switch cannot call it back, and checks the sender's user. Another user who takes the name only disables these notices.

| Rejected | Why |
| --- | --- |
| The holder asks the API | It would need credentials across rotations, and a reachable controller. It would also have to poll, because it cannot tell that its switch is paused. |
| The holder polls every switch on the machine | It wakes idle switches, and fills a paused one's backlog. |

**Cost.** While a host has TUN ports without a device, worker 0 wakes four times a second and tries up to 64 connections.

**Tests.** The first three in `tests/e2e/test_device_migration.py`. A new `tunnel_address` takes the same path, but has no test.
