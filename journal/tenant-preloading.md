# Loading a large tenant beside the updates

## Problem

A tenant's first port on a host put its whole snapshot into the host's one ordered stream of updates. Every later epoch waited for its export,
transfer and build, and a lease is of use only with the epochs before it, so a long load also closed the admission gate.

## Options

- **Only load faster.** Also done ([policy-store.md](policy-store.md)), but the quotas allow 4.8 million port addresses, so no speed is enough.
- **An applied epoch for each tenant.** It would also cover large edits, but changes the argument for stamps, leases and the cache. Not built.
- **Leave the tenant out until it is built** (chosen). A switch already has no verdict for a tenant that it does not hold, so its applied epoch
  may advance. The tenant's ports stay unknown a little longer, as they were while the switch lagged.

## Design

The relay lists the tenant as pending and sends its snapshot in pieces of 250 kB, which updates pass. The switch builds it on a thread of its
own and reports that. The next update installs it, with the tenant's deltas since the snapshot. Reports name the pending tenants, so a wait for
enforcement ends only for epochs that change none of them.

- Shared groups were at first not preloaded ([fixed later](bugs/relays-shared-group-rule-stalls-neighbours.md)).
- A switch that subscribes with no scope gets everything in one update, because it may be serving outdated scopes that the update must replace.
- A change of relay starts the preload again. If the log no longer reaches back to the snapshot, the update carries a new snapshot.
- A switch merges waiting updates, so a tenant's removal can share one with its return. Its earlier deltas are dropped at that merge.

Updates also used to wait for any large query on the same link, and a relay's acknowledgements for large answers. Both now pass them.

## Results

`first_bindings` of `heavy-tenants.json` binds and unbinds the only VM of a tenant with 50,000 ports, 199,800 rules and 1M addresses. The machine
had 32 vCPUs and a load average of 40 to 80, which shows in the figures without the load.

| | Neighbours' enforcement p99, without / with the load | Switch memory |
| --- | --- | --- |
| 0.1.0 | 112 / 643 ms | 536 MiB |
| preloading, four runs | 941 / 988; 306 / 334; 94 / 25; 51 / 504 ms | 172 MiB |

In the fourth run another cluster was filling its etcd on the same machine, and the acknowledgements alone had a p99 of 456 ms.
In the third, all but two of the switch's 1,502 updates were applied within 0.25 ms, and the slowest within 32 ms. Installing a tenant still
links each of its ports to its host and enters it in the port index.
