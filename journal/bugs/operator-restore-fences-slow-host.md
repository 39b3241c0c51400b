# A restore sends each host its whole policy in one update, which stalls all tenants of a host with a slow link

**Found by** an independent tester (a model). Promise codes and line numbers are the tester's. **Fixed for the tenants that a restore leaves unchanged, and open for the others.**

**Class** B (allowed traffic stalls). **Needs** a restore, and a host whose link needs over 2 s for its tenants' snapshots. Hosts that share a link without a leaf all need theirs at once.

**Promise** OP24, docs/storage.md: during a restore "traffic continues". SL5, SL14: a large tenant does not fence the others. docs/known-issues.md lists three updates that fence a host, and a restore is not among them.

**Steps** host-1 has a tenant with 200,000 addresses, a small tenant's connection within the host, and a control link of 2 Mbit/s. Restore a backup that lacks one unused rule of the small tenant.

**Expected** The connection flows, as when the rule is deleted (`--control`).

**Got** It stalls for about 4.5 s. With 800,000 addresses at 10 Mbit/s it stalls for 3 s, and with 600,000 at 1 Mbit/s for 61 s, in which the switch changes its relay twice and each change restarts the transfer.

**Cause** After a new generation src/control/relay/switch_stream.cc:256-277 finds no deltas for any scope, so it appends every snapshot, also of unchanged tenants, to one update. No tenant can lag or be preloaded across the generation.

**Fix.** A relay that loads a new generation keeps the previous policy, and `GenerationComparer` compares the exports of the scopes of 128 items or more, in slices. An equal scope keeps its last change from the previous generation,
so a switch that had that epoch lacks nothing of it. The relay keeps the previous fingerprints, to verify a switch that subscribes later.

Skipping alone is unsafe: the switch would keep the tenant's `last_change`, and so trust a stamp of an abandoned edit. So a new generation is now an unbounded change of every scope, and relays skip only if both generations have cluster version 5.

**Cost.** Updates to the new generation wait for two exports of the scopes whose item counts are equal, instead of one export, a transfer and a build for each switch. It was not timed at a fleet's size.

**What remains.** A large scope that the restore changes still goes into the update, as does everything from a relay that did not have the previous generation. A lag across generations was not tried:
the tenant's ports would run at an epoch of the old generation beside placements of the new one, and the simulator has no restores to check that.

**Test.** `RestoreTest`, `StoreTest.NewGenerationInvalidatesTheScopesThatItKeeps` and `test_a_restore_puts_no_large_tenant_into_an_update`, whose case `changed` is expected to fail. The tester's script passes.
