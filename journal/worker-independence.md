# Workers that do not wait for each other

Every edit, lease and query stopped all workers, each link had one reader, and one worker's claimed lanes could block a socket.
So one descheduled worker stalled the switch until its lease lapsed. This entry replaces the lanes of
[switch-workers-io.md](switch-workers-io.md) and the flood detection of [tenant-queues.md](tenant-queues.md).

All figures are from 4 cores of a machine with a load average of about 50, before the tunnel was encrypted. Only large differences count.

## Owned or locked shards

`shard_ownership_bench`: egress in memory, 4 workers, 50,000 connections, Mpps in each run. Owners poll, so they pay for no wake-up.

| Packet, batch, VMs | Locked | Owned, with a hand-off | Owned, steered by port |
| --- | --- | --- | --- |
| 64 bytes, 8, even | 3.1, 5.5, 5.0 | 4.5, 5.8, 5.2 | 11.8, 10.7, 12.5 |
| 64 bytes, 256, even | 12.6, 6.7, 16.4 | 9.0, 7.1, 7.6 | 20.1, 14.7, 22.1 |
| 64 bytes, 8, skewed | 3.9, 6.8, 5.7 | 5.3, 4.6, 7.2 | 10.5, 7.1, 7.7 |
| 64 bytes, 256, skewed | 12.5, 14.1, 19.3 | 8.3, 8.2, 10.3 | 14.9, 10.2, 12.1 |
| 1,400 bytes, 8, even | 2.5, 1.4, 1.4 | 2.2, 2.1, 2.5 | 3.0, 3.0, 3.4 |
| 1,400 bytes, 256, even | 1.8, 1.7, 3.2 | 2.3, 2.7 | 3.2, 3.5 |
| 1,400 bytes, 8, skewed | 2.4, 2.7 | 1.8, 2.2 | 1.8, 1.8 |

Each run ended early, when the hand-off overflowed the benchmark's output buffer; it now has 8 receive buffers instead of 32.

Steering by port wins under an even load, but the kernel steers a GSO message whole, and one has several ports. Of the other two,
locks win with deep batches of small packets, and the rest is within the noise. A hand-off would also add a wake-up. So shards stay locked.

A waiter gives up after 2 ms without progress, and leaves its input in the shard's backlog. A worker that holds or replays a packet
sends before it unlocks, which replaces the tickets that ordered sends. With several workers, the control thread reads only
peer messages and datagrams without a queue.

## Queues in advance, or after a flood

`receive_queue_bench`: millions of datagrams read in a second, from 40 tenants by Zipf's law.

| Waiting messages | One socket | A socket for each tenant |
| --- | --- | --- |
| 1 | 0.31, 0.37, 0.33 | 0.31, 0.37, 0.30 |
| 3 | 0.70, 0.87, 0.72 | 0.52, 0.63, 0.53 |
| 32 | 1.69, 2.15, 1.79 | 1.03, 1.23, 1.16 |
| 128 | 1.79, 2.13, 2.31 | 1.28, 1.42, 1.53 |
| 32, of 32 segments | 36, 53, 43 | 26, 33, 32 |

That is at most 0.5 us more for a message that takes about 5 us to send. Only queues in advance isolate a flood that begins during a
pause, and they need no lock, so they were chosen: by tenant and flow class on the tunnel, and by source address on the VM link.

## Tenants that share an address

The first version left them only the shedding of a flooder's frames, where 0.3.0 gave the flooder a socket. Three repairs were considered; only the last was built.

| Option | Assessment |
| --- | --- |
| Steer by the first frame's port from the start | A GSO message `[A, B]` and a later `[B]` reach two queues, which reorders B before the reader can see that the sender mixes tenants. |
| Steer single frames by port, and GSO messages by address | Reorders every sender that uses both. |
| Move a tenant after a backlog, unless a mixed message was seen | Chosen. The new queue has the same reader, so the drain before its first read needs no other thread. |

A sender that begins to mix tenants after such a move has the flooder's frames reordered once, when the queues merge.

## Snapshots

A scope is persistent, so a snapshot copies only the edited scopes' roots, the map of scopes, and the sixty-fourth of the port index that changed.
The control thread puts it in each shard's slot, and makes idle shards adopt it at once. Otherwise the lowest adopted epoch, which the switch reports, would wait for a packet.
A batch that spans shards can now meet two epochs, as two hosts can; the stamp already covers that.

A first draft replaced a scope's copy when a shared group was relinked without a change of verdicts. Ports cache their scope's address and are refreshed
only for changed scopes, so that left them a dangling pointer. A copy now lasts until its scope is reported as changed.

## Measured with sockets

On 32 idle cores, three alternating runs of `bench/datapath/run.py`. The new version also has the encrypted tunnel, which alone had lowered
the first row to 9.3 and the TCP rate of eight pairs to 9.2.

| Case | 0.3.0 | Own sockets and snapshots |
| --- | --- | --- |
| small packets, 8 workers, Mpps | 15.8, 11.7, 13.3 | **5.2, 5.4, 5.2** |
| the same with one worker | 4.0, 3.4, 4.0 | 1.9, 2.9, 2.9 |
| one busy VM, 8 workers | 4.3, 4.5, 4.5 | 4.7, 4.1, 3.9 |
| TCP between 8 pairs, 8 workers, Gbit/s | 10.8, 12.2, 12.9 | 21.9, 21.1, 20.1 |
| 16 streams between one pair | 9.7, 10.2, 10.6 | 21.2, 23.2, 20.2 |
| one stream | 7.2, 7.6, 8.1 | 7.2, 8.0, 6.7 |

The lanes' memory limit, which had halved parallel TCP, went with them: a batch now stays in its worker's own buffers.
We expected the busy VM to lose, because one address has one worker. It did not; the single reader had been the limit before.

## Moving queues

The loss on small packets was not expected. That benchmark has one tenant and eight addresses. Its four tunnel queues went to four workers that also
had an address, so those carried 18.75% of the packets each and the others 6.25%. By that arithmetic 9.3 Mpps becomes 6.2.

| Option | Assessment |
| --- | --- |
| Eight flow classes | Doubles every sender's messages and sockets, also where one worker receives. Not built. |
| Keep addresses off the workers with a tunnel queue | Fits only that benchmark, and halves a load in one direction. Not built. |
| Move queues by measured time | Chosen. Every 100 ms the control thread moves a queue if that lowers a busy worker's time by 15%. The old reader sends first, so order holds. |

The effect of the moves on that benchmark has not been measured, so the imbalance is still only the likely cause.

## The price

- One `udp_address` has one worker, and one tenant at most four on the tunnel ([later eight](datapath-scaling.md)). Lanes spread one address over all workers.
- Beyond 512 tenants or addresses, the rest share the default queue.
- A flow changes its queue once when the cluster version rises, and may then be reordered.
- One thread handles all peer messages.

## Updates while a shard is stalled

An update of hosts, placements or local ports locked all shards, and was postponed while one was stalled. Later edits waited behind it, so the lease lapsed after 1.5 s.

| Option | Assessment |
| --- | --- |
| Publish the policy ahead of the port table | A shard would judge a port that has left, and a holder would answer for an epoch whose placements it has not followed. |
| Park the worker in a signal handler when it resumes | It may hold an iterator of a map that has changed meanwhile. |
| Lock only the other shards, and let the stalled one go on with its old state | It would judge its backlog without a lease, and the hold queue is much smaller than the backlog. |
| The same, but no worker enters it until the control thread has updated it | Chosen. Only the batch that was in progress uses the old state, as it did before. |

Such a shard is *outdated*. It catches up as a switch does that gets several epochs in one update: it sees only the last placement of each port, whose listings say whether they were interrupted.
We had first taken that for a violation of the replica invariant, but a relay merges updates in the same way.

The work was to find everything that the paused worker may be reading:

| State | Now |
| --- | --- |
| the indexes of ports, tenants, partitions and replicated ports; former ports | one for each shard. The direct-mapped port cache is divided at the shards' boundaries. |
| hosts, gateways and the cluster version | copied into a snapshot after each change. `Port::host` is only for the control thread. |
| placements | A copy would cost O(ports) for each new port. Only a refill read them, so an unfilled replica keeps its own. |
| the owner of a page that the sweeper visits | The page names its shard, because another shard's partition may have been freed. |
| a departed tenant, and a tenant number that a restore has reused | erased or cleared when the shard is updated |
| learned locations, peers' outages, the choice of holders | still need all shards. They wait, which delays no update. |

### A pause before the backlog is taken

A stress test that stops workers with `ptrace` lost 328 allowed packets in one run, the oldest of each flow. A worker that was paused between adopting its snapshots and taking the backlog later took all that had
arrived meanwhile, and judged it at its old epoch, whose lease had expired. It now adopts the snapshots before each chunk, and leaves the rest to the control thread if the shard has become outdated.
The same run then lost 14, which is about one batch in progress for each pause.

## What remains

- A stalled shard delays the replacement of a failed holder, and the announcement of a migrated port, whose packets meanwhile pass its previous host.
- A switch that has not yet activated its table still needs all shards for an update.
- Page allocation, the TUN device map, claims, the recovery of announcements, the ports' rows, a gateway's table of fragments and the source sockets have short blocking locks. A worker that is paused inside one stops each thread that needs it.
