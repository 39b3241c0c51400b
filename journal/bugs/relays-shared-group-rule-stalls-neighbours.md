# Rules that named large shared groups stalled other tenants

**Found by** an independent tester (a model).

**How it showed.** Five rules named shared groups of 200,000 addresses each. At 300 Mbit/s, 15 of 24 hosts were fenced, and a neighbour's
new connections were refused for 3 s.

**Cause.** Shared groups were never preloaded, so 7 MB went into each host's ordered updates, and crossed to their leaf 24 times.

**Fix.** A group that only tenants new to the host name is preloaded, and those tenants stay pending until it is installed. While anything
is pending, each update chooses its scopes again, because a held tenant's new rule can name a pending group without changing a subscription.

A group that a held tenant names at first still arrived whole with the rule, [once for each leaf](relays-large-edit-crosses-leaf-per-switch.md),
and so fenced a host on a slow link. Now the update carries a *partial group*: the members that overlap an address of a port of the held tenants that name it.
The whole group is preloaded.

**Why no verdict changes.** `ComputeVerdict` denies a connection before it reads any rule, unless both ports own their addresses. So it looks up only owned
addresses, for which the partial group equals the whole. The relay sends a new partial group in each update that changes the overlap. Leases, stamps and
epochs are therefore untouched. What remains is that nothing may take a partial group for a whole one:

| Case | Guard |
| --- | --- |
| a restart | The mark is part of the scope, so the cache, its compaction and its rebuild keep it. The update log's digest covers it. |
| another relay, also of 0.2.0 | The subscription omits the group, so the first update replaces it. |
| a hedge | A leaf uses none while a scope is pending. |
| a relay that lacks the switch's epoch | It completes the group with the other pending scopes. The switch refuses its update if that would remove a scope. |
| a switch of 0.2.0 | It gets the whole group. |

**Cost.** The tenant's connections are revalidated once more, and after each change of the overlap. A relay computes each overlap once for all switches, and again
after an edit of the tenant or the group while one of them is loading it. A new tenant that names the group waits for all of it.

**Rejected.** Making the held tenant pending would cut its allowed connections. Loading every large shared group on every host would send all their edits everywhere.

**Open.** A large edit of a held group now [makes it partial again](../lagging-tenants.md#large-edits-of-a-shared-group). The edit, or the whole group, still precedes later epochs once a switch's partial groups would exceed 32 KiB, or
their tenants [a limit of ports](partial-limit-counts-tenant-per-group.md). `test_a_large_shared_edit_delays_no_neighbour_on_a_slow_link[wide-port]` shows that.
A tenant's own large edit now makes [only that tenant lag](../lagging-tenants.md).

**Test.** `test_a_rule_with_a_large_shared_group_delays_no_neighbour_on_a_slow_link`, `test_a_shared_group_denies_a_connection_before_all_of_it_has_arrived`,
`PartialGroupTest`, the simulator's profile `shared-groups`, `SharedGroupOfANewRuleCrossesToTheLeafOnce`,
`NewTenantWaitsForItsSharedGroupAndAHeldTenantGetsItAtOnce` and `NoTenantIsHeldWithoutItsSharedGroups`.
