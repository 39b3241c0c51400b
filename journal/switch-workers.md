# Dividing a switch among workers

One thread carried all of a host's VMs, so eight tenants together got 5.2 Mpps where one got 4.7. This entry is about the
state; [switch-workers-io.md](switch-workers-io.md) is about the sockets and threads.

## The limits

A small packet costs 65 to 110 ns in the pipeline and about 190 ns in the kernel, so eight cores can carry 27 to 31 Mpps. On the
test machine a cache line takes **220 ns** to move between two cores (a ping-pong between core 0 and eight others, 210 to 228 ns).
One contended line for each packet would therefore halve the rate, unless it is prefetched.

## Options

Only the last was built. The others were rejected by argument, not by measurement.

| Design | Why not |
| --- | --- |
| A table for each worker, chosen by flow hash, with nothing shared | The kernel steers a GSO message whole, so 7 of 8 packets would be copied to another core. A port's table becomes a replica in place, and back, so streams, tokens and versions would need the shard counts of both switches, and a new count would need a conversion of the table. |
| One table; lookups under a readers-writer lock, and every change under the exclusive one | Each open, denied SYN and revalidation would stop all workers. |
| One table with a lock for each index bucket, or lock-free reads | An atomic operation for each packet, and a port's version counter would still be shared by all opens. |
| **Shards by port, each with a lock; any worker processes any packet** | Chosen. No format or protocol changes, and a restart may change the number of workers. |

The price: workers do share locks, once for each shard in a batch. One VM's lookups are serial, which caps it at 18 Mpps and at one
core's rate of opens. A worker that is descheduled while it holds a lock stalls the others: with a load average of 40 to 50 on
32 cores, eight workers forwarded 5 to 12 Mpps, no more than one. So the default number of workers must not exceed the switch's share of the cores.

## What had to be shared

| State | Treatment |
| --- | --- |
| policy, leases, the set of ports and routes | Changed by worker 0 while the others wait between two batches. So no worker can lag behind an epoch, and reporting it needs no protocol. |
| quotas | Each shard adds its changes when it is unlocked, and before every open once the tenant is near its limit. |
| the table's clock, path counts, peer leases | One more lock, taken once for each batch from the tunnel and for each message sent. |
| drop samples, rule hits, the classifier's time budget | One copy for each shard, merged by queries. |
| a full `/dev/shm` | The table used to be copied to private memory, under the other workers' writes. Now only its new pages are private. |

## Measurements

`dispatcher_bench`, in memory, 50,000 connections, Mpps. The machine was overloaded, so the benchmark ran with real-time priority. One worker
gave 9 to 15 in every version, depending on its core's other load.

| Version | 8 workers, 40 VMs | 8 workers, one VM |
| --- | --- | --- |
| first | 50, 49 | 18, 16 |
| the arrays of parsed packets belong to the worker, not the shard | 55, 57 | 18, 18 |
| and entries are prefetched for writing | 61, 57 | 18, 18 |
| the same with chunks of 128 packets instead of 512 (not kept) | 37, 37 | 18, 17 |

An earlier run of the first version gave 9, 16, 28 and 45 for 1, 2, 4 and 8 workers; with an edit that makes every entry stale each 20 ms, 6.5 and 43.

## Opens

In memory, on the overloaded machine, side by side, one run each. Release 0.1.0 did 0.65M handshakes/s.

| Change | Millions/s |
| --- | --- |
| before | 0.40 |
| large indexes in huge pages, and a faster resize | 0.41 |
| and a connection takes its note's slot, and a SYN-ACK reuses the note's verdict | 0.46 |

The rest of the profile is flat: cache misses in the index and new pages, for one entry and three replicas.

## Pauses

A preloaded library logged each turn of the event loop that took over 0.8 ms of CPU time, at 1M entries. Edits of 1 and of 30,000 prefixes caused
no turn that the profile blames on them, so the earlier pause of 7 ms was not reproduced, and its cause stays unknown. The one systematic pause,
about 3 ms, was the reallocation of the array of page states as the table grew. It is now reserved at the start.

With eight workers and 1M entries, p99.9 was 3 to 4 ms at only 50,000 packets/s, without an edit. Each worker swept 12 pages whenever it entered a shard
whose sweep was due, so the readers did much of each second's round between packets. Now they help only once a round is half a second old.
That cause was found by reading; [earlier-figures.md](earlier-figures.md#a-revalidation-storm) has the figures after the change.
