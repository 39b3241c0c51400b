# Rules that named large shared groups stalled other tenants

**Found by** an independent tester (a model).

**How it showed.** Five rules named shared groups of 200,000 addresses each. At 300 Mbit/s, 15 of 24 hosts were fenced, and a neighbour's
new connections were refused for 3 s.

**Cause.** Shared groups were never preloaded, so 7 MB went into each host's ordered updates, and crossed to their leaf 24 times.

**Fix.** A group that only tenants new to the host name is preloaded, and those tenants stay pending until it is installed. While anything
is pending, each update chooses its scopes again, because a held tenant's new rule can name a pending group without changing a subscription.

A group that a held tenant names still arrives in the same update as the rule, but [crosses to a leaf
once](bug-relays-large-edit-crosses-leaf-per-switch.md): 7.7 MB instead of 169 MB, and nothing is lost.

**Cost.** That second case is bounded, not removed. A neighbour's edit still waits for one transfer and build of the groups: 1.15 s with 24
switches on four cores of a busy machine. Without leaves, a relay still sends one copy for each switch ahead of later epochs, so a slow link
can still fence hosts.

**Rejected.** Making the held tenant pending would cut its allowed connections. Keeping it at an older epoch needs an applied epoch for each
tenant ([tenant-preloading.md](tenant-preloading.md)). Loading every large shared group on every host would send all their edits everywhere.

**Open.** The smallest design found, which was not built, keeps the tenant's rules at their old epoch while the edit is preloaded. Its verdicts,
stamps and admission gate must then use that epoch, also after a restart or a change of relay. Each shared group that it names must stay at that epoch
too, and with it every other tenant that names the group. A change of one of its ports cannot be deferred, because placements follow the applied epoch.
So it would still fence hosts in some cases, and a mistake in it would pass denied packets.

**Test.** `SharedGroupOfANewRuleCrossesToTheLeafOnce`, `NewTenantWaitsForItsSharedGroupAndAHeldTenantGetsItAtOnce` and
`NoTenantIsHeldWithoutItsSharedGroups`.
