# A restore sends each host its whole policy in one update, which stalls all tenants of a host with a slow link (open)

**Found by** an independent tester (a model). Promise codes and line numbers are the tester's. No fix has been tried. The test is `operator-restore-fences-slow-host` in tests/open_bugs.

**Class** B (allowed traffic stalls). **Needs** a restore, and a host whose link needs over 2 s for its tenants' snapshots. Hosts that share a link without a leaf all need theirs at once.

**Promise** OP24, docs/storage.md: during a restore "traffic continues". SL5, SL14: a large tenant does not fence the others. docs/known-issues.md lists three updates that fence a host, and a restore is not among them.

**Steps** host-1 has a tenant with 200,000 addresses, a small tenant's connection within the host, and a control link of 2 Mbit/s. Restore a backup that lacks one unused rule of the small tenant.

**Expected** The connection flows, as when the rule is deleted (`--control`).

**Got** It stalls for about 4.5 s. With 800,000 addresses at 10 Mbit/s it stalls for 3 s, and with 600,000 at 1 Mbit/s for 61 s, in which the switch changes its relay twice and each change restarts the transfer.

**Cause** After a new generation src/control/relay/switch_stream.cc:256-277 finds no deltas for any scope, so it appends every snapshot, also of unchanged tenants, to one update. No tenant can lag or be preloaded across the generation.

**Fix** Skip a scope whose snapshot has the digest of the one that the switch holds, and let a large tenant that did change lag.

**Design, not built.** Skipping an equal scope is unsafe by itself. The switch would keep that tenant's `last_change` from the old generation, and so trust a stamp from an abandoned edit that its relay never had.

1. A switch must record an unbounded change of every scope when the generation changes, as it does for a moved host. Relays may rely on that from cluster version 5.
2. `Replica::Load` must keep the old history's fingerprints and last changes, to verify what a switch holds.
3. The scopes must be compared in slices, or by the restore. Comparing them inside `Load` would lengthen a stall that all relays have at once.

A large tenant that the restore does change would still fence the host.
