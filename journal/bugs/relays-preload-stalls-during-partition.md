# A switch could not finish loading a tenant during a partition

**Found by** the simulator ([simulator.md](../simulator.md)), whose oracle then excused it.

**Symptom.** A port had migrated to a switch that was loading its large tenant, and the switch had applied an uncommitted epoch.
A partition then left it with relays that lacked that epoch. The port passed nothing until the partition ended.

**Cause.** A switch holds all scopes at one epoch, so a relay with an earlier head sent it nothing.

**Fix.** Updates that leave scopes pending carry their uncommitted deltas, each once. The switch keeps and caches them until they are committed,
and names their range when it subscribes. A lagging relay sends its own snapshots, and the switch appends the later deltas, which gives the
scopes at its epoch. The relay sends only what the host may read at its own head, and shared groups. The oracle's excuse is removed.

Deltas from before the host needed their scope are [left out](second-tenant-bypasses-preload.md) beyond 16 KiB. A relay that lacks those also lacks the port's binding.

**Cost.** An edit of a loading tenant can cross the link twice: while it is uncommitted, and in the snapshot or the update that installs the tenant.
The first copy delays the neighbours' edits as an edit of a held tenant does. Each update of a loading switch is a cache record while an epoch is uncommitted.
The lagging relay sends the scopes in one update, so other tenants' edits wait for it if the partition ends meanwhile.
The new fields are optional: a relay or switch of 0.2.0 behaves as before.

**Failed attempt.** At first every update repeated the deltas, and the subscription returned them. That needed a limit of 16 KiB, so the
load still stalled after a larger edit.

**Not chosen.** Sending large deltas beside the updates: the partition can begin after the epoch has arrived and before they have. Withholding
uncommitted epochs from a loading switch: while commits stall its leases need them, so it would be fenced for every tenant.

**Test.** `test_a_switch_loads_a_tenant_from_relays_that_lack_its_epoch`, `test_a_switch_loads_a_tenant_from_relays_that_lack_its_large_edit`,
`StalledPreloadTest` and `JoinsContinuedPendingDeltasAlsoAcrossCompactions`.
