# A switch could not finish loading a tenant during a partition

**Found by** the simulator ([simulator.md](simulator.md)), whose oracle then excused it.

**Symptom.** A port had migrated to a switch that was loading its large tenant, and the switch had applied an uncommitted epoch.
A partition then left it with relays that lacked that epoch. The port passed nothing until the partition ended.

**Cause.** A switch holds all scopes at one epoch, so a relay with an earlier head sent it nothing.

**Fix.** An update that leaves scopes pending carries their uncommitted deltas. The switch caches them, and returns them when it subscribes.
A lagging relay sends its own snapshots followed by those deltas, which gives the scopes at the switch's epoch. It sends only what the
host may read at its own head, and shared groups. The oracle's excuse is removed.

**Cost.** Up to 16 KiB in each update of a loading switch while an epoch is uncommitted, and a cache record for each such update.
The lagging relay sends the scopes in one update, so other tenants' edits wait for it if the partition ends meanwhile.
The new fields are optional: a relay or switch of 0.2.0 behaves as before.

**Open.** If the loading tenant's own uncommitted edits exceed 16 KiB, no reachable node has them, and the load still waits.
`test_a_switch_loads_a_tenant_from_relays_that_lack_its_large_edit` shows it.

**Not chosen.** Carrying deltas of any size: they would delay the neighbours' edits, which preloading exists to prevent. Withholding
uncommitted epochs from a loading switch: while commits stall its leases need them, so it would be fenced for every tenant.

**Test.** `test_a_switch_loads_a_tenant_from_relays_that_lack_its_epoch` and `StalledPreloadTest`.
