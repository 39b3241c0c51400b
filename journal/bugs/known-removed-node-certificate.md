# A removed host that booted again acted as its replacement

**Found by** an independent tester (a model).

**How it showed.** `kvm1` was removed and added again. The old machine then got the new tenants' policies and ports, and confirmed an edit that the replacement lacked, so denied packets passed after the wait.

**Cause.** A node was known only by its certificate's name, and nothing recorded a removal. A removed relay or leaf could likewise go on copying policy.

**Fix.** The operator directory records each removal. A host that `node add --host-id` names gets the number of that name's removals into its certificate. `node remove`, `node add` and `up` store the removed
(name, number) pairs beside the relay set. Relays refuse those certificates in every role, also through a leaf and on open links, and so does `/v1/attachment`. A name that is added for the first time counts as removed once,
because 0.4.0 kept no record; the names of its removed relays, leaves, gateways and controllers follow from the numbering.

**Rejected.** An instance ID in the host's record: it covers no relay or leaf, and no host that is not replaced. To refuse every unregistered name: new switches and relays start before they are registered.
A field in `cluster.json`, which 0.4.0 could no longer read during an upgrade.

**Two faults of the first fix,** found by testers (fix3-stale-removal-refuses-live-switch, also as fix4-return-revokes-running-host, and fix3-recovery-forgets-removed-nodes). The file outlived a return to 0.4.0, so the next `up` refused a live switch; a listed node's own certificate now decides its number, and is never refused.
A disaster recovery dropped the list; a restore now stores the live one together with that of the same cluster's backup.

**What remains.** etcd [has its own list](etcd-accepts-removed-certificates.md). The list is stored only once the cluster version is 5,
because an earlier leaf does not pass on the number. A name that 0.4.0 both removed and reused cannot be told apart. A relay that has just started knows no removal until it has the policy, and has none to give away until then.

**Cost.** About 12 bytes of the cluster scope for each removal, and one search for each new link.

**Test.** `RemovedNodeTest`, `tests/e2e/operations/test_removed_nodes.py`.
