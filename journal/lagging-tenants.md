# An applied epoch for each tenant

## Problem

A host's tenants share one ordered stream, and a lease is of use only with every epoch before it. One tenant's 200,000 addresses on a link of 1 Mbit/s fenced the host for all tenants for 11 s.

## Options

| Option | Outcome |
| --- | --- |
| remove the tenant, and preload it again | cuts its allowed connections |
| send first only the members that overlap a port | exact for addresses, but not for rules |
| lag the rules, and keep the ports current | the mixture is no epoch's policy |
| lag the tenant together with its shared groups, and every tenant that names those | the set grows with each edit, and a restart must find it again |
| **lag the tenant alone, while nothing else that it depends on changes** | otherwise one ordinary update ends the lag, which is no worse than before |

## Why it is safe

The tenant's scope has a `max_epoch`. It is content, so the policy cache, the update log and a handover keep it. Its ports compute verdicts, stamps and both gates at that epoch, exactly as a switch that has stopped there.
Its connections go on with their peers' stamps, and its denials keep their deadline, because leases end.

The relay checks in every update that the tenant's ports on this host, its set of shared groups and their members are unchanged since `max_epoch`. So the host's placement scope and the groups, which are current, are also those of that epoch.
Learned routes and announcements use the lowest epoch of all tenants. A tenant lags only at cluster version 4, since a relay of 0.3.0 would take it for current.

A relay that lacks the switch's epoch takes a lagging tenant to its own head. Without that, a partition right after an uncommitted edit would have fenced the tenant until it healed.

## The transfer

The deltas are a preload. The switch builds them on a copy of the scope on its preload thread, so neither their transfer nor their build holds up another update. Deltas that change ports are only transferred that way.
If the next edits are large too, the installing update leaves the tenant lagging at the transfer's epoch.

**Cost.** The tenant's own large edit takes one more round trip, and the preloads' window opens more slowly than that of updates. So a tenant that is alone on its host does not lag.

**Test.** The simulator's small limits make tenants lag about 50 times in a seed. Yet 60 seeds did not catch a port that uses its switch's epoch, so `TenantEpochTest` guards that.
The end-to-end test once failed because no tenant lagged. It has passed in every run since a rebuild, and the cause was not found.

**A build from before a failover.** A relay does not let a tenant begin to lag while its switch builds another scope. But the next relay does not know of that build, and the lagging tenant's own
waited behind it until the lease had lapsed (`shared-groups`, seed 27). A thread for the lagging tenants' own builds left 4 failures in 600 seeds: the relay had sent a smaller scope first,
whose build waited. So every build that begins while a tenant lags uses that thread.

## Large edits of a shared group

| Option | Outcome |
| --- | --- |
| lag the group and every tenant that names it | rejected above. It also fences those tenants, for an edit that none of them made. |
| send only the changed members that overlap a port, and the rest later | the group would be a mixture of epochs that no restart or other relay can complete |
| **treat the group as new to the switch** | the update replaces it by a [partial group](bugs/relays-shared-group-rule-stalls-neighbours.md), which is exact, and the whole group is preloaded |

That needed no new message or state, and nobody is fenced: 199,000 new members on a link of 1 Mbit/s no longer delay a neighbour's edit. A removal that leaves the group small sends its snapshot instead.

**Cost.** The whole group crosses the link in place of the edit, and its tenants' connections are revalidated twice. So a group is reloaded only if the edit is at least a fourteenth of it.
A smaller share of a group of a million members can still be 500 kB, and the limits of partial groups apply.

## Bulk edits beside 0.3.0

[In three alternating runs](../docs/performance.md#control-plane), the neighbours' p99 alone was 5.1, 4.1 and 4.6 ms with 0.3.0, and 5.5, 4.5 and 5.4 with 98ee69a1. Beside the bulk edits it is now about 2x instead of 6x.
The median rises by 1.7 to 1.9x in both versions, from 3 to 5 ms. So what is left is a delay of every edit rather than a stall. It was not traced; each edit's etcd write may wait behind [one with parts](large-requests.md).
