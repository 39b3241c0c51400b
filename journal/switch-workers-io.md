# Giving packets to several workers

[switch-workers.md](switch-workers.md) lets any worker process any packet. This entry is about which one does. A flow must stay in order, one VM
must be able to use several cores, tenants must stay isolated, and a handover must be able to change the number of workers.

Figures marked "idle" are from one run on an idle 32-core machine. All others are from a machine with a load average of 40 to 200, where **18 runs of one
binary took from 275 to 442 ns of CPU time for each packet**. Only large differences show there.

## The limits

| Case | Cost | Bound for 8 cores |
| --- | --- | --- |
| small packets, few peers | one worker carries 4.5 Mpps (idle) | 36 Mpps if linear; the kernel's GSO path alone does 65 (idle) |
| 512 peers, p99 under 1 ms | At 1 Mpps a peer gets one packet each millisecond, so nothing can be batched. A send takes 5 us, or about 9 if it wakes a process on this machine, and a receive 1. | about 1.5 Mpps, half of them outbound |
| latency | two receives and three sends; about 40 us more for each thread that sleeps | about 25 us, which is Open vSwitch's |

## Options

Only the last was built. The others were rejected by argument.

| Design | Assessment |
| --- | --- |
| A socket for each worker in the `SO_REUSEPORT` groups | The kernel steers a GSO message whole, so only its source address is safe to hash. One VM or hypervisor then has one worker, and eight sources rarely fall on eight. Spreading in software is needed anyway, and a new worker count would have to move every socket's backlog in order. It is the only design in which reading scales. |
| All workers read one socket, and send their batches in ticket order | Sending is serial for each socket, and is most of the cost with many peers. |
| A fixed worker for each flow hash, behind rings | Skewed flows and the readers' own work unbalance it, and every change of the mapping needs the rings empty. |
| **One reader for each link, and lanes that any worker claims** | Chosen. A lane is claimed until its packets are sent, so there is no transition to make safe. The sockets, and so the keeper's and the handover's format, are those of one worker. |

A port has four lanes, by flow hash. Peer messages have their sender's. A reader processes a batch of fewer than 8 packets itself if the lanes are empty, so a
lightly loaded switch wakes one thread for a packet. Full lanes stop the reading, so only a socket overflows, as before. The price: one lock for each
batch and turn, a link is bound by its reader, and a paused worker stops its lanes and soon their socket.

## Small packets

The first version copied every batch into lane order. Eight workers delivered 17.6 of 20 Mpps offered, but the search for a rate without loss ended at 3.8
(idle); the cause of that was not found. Both readers were full, and the copy was half of their time: its stores go to lines that other cores have read.

Each change alone, with 4 workers under `SCHED_RR`, in three alternating runs:

| Change | Measure | Before | After | Kept |
| --- | --- | --- | --- | --- |
| a large batch keeps the receive buffer | % of the time in `LaneBatch::Fill` | 13.8, 7.7, 6.4 | 2.7, 2.2, 3.4 | yes |
| `prefetchw` for the copy instead | the same | 13.8, 7.7, 6.4 | 8.5, 6.0 | no |
| a worker is woken for 200 us of work, not 50 | ns per packet at 6 Mpps | 778, 665, 656 | 442, 507, 610 | for packets that are batched |
| adjacent VM-link lanes have one flow class, not one port | packets per tunnel message at 4 Mpps | 12, 7, 8 | 11, 12, 17 | yes |
| a worker claims all four lanes of a port | ns per packet at 6 Mpps | 778, 665, 656 | 657, 642, 708 | no |
| a worker prefetches its turn's packets | the same | 778, 665, 656 | 663, 659, 636 | no |

Dropping the copy relieves the readers, but the total CPU time did not fall measurably: the workers now read scattered packets. Below saturation several workers
take about twice the CPU time of one (273 to 301 ns), because their batches are smaller. An overloaded switch had 57 to 79 MB of private memory.

One worker costs what it did: 48, 64 and 45 us for a packet at 2,500 packets/s before, and 43, 63 and 49 after; saturated, 259, 242 and 176 ns against 158, 251 and 194.

## Latency

One way at 100,000 packets/s, with 4 workers. The machine's load rose from the first run to the third.

| Between packets a reader | p50 us | Cores |
| --- | --- | --- |
| coalesces for 200 us, as one worker does | 295, 262, 557 | 1.4 to 2.2 |
| sleeps | 115, 131, 459 | 1.0 to 1.4 |
| **polls while its mean idle time is under 100 us** | 35, 78, 131 | 1.6 to 2.0 |
| always polls | 31, 45, 78 | 2.0 to 3.3 |

With 8 workers the last two gave 39 and 37 us, and Open vSwitch 25 (idle). Adaptive polling is the default with several workers, although one coalescing worker needs
only 0.4 cores. A worker that is preempted while it polls soon stops polling, because the scheduler prefers a thread that slept. That rule was not measured alone.

## Many peers

With 512 peers and 8 workers, p99 stayed under 1 ms up to 0.25 Mpps, against Open vSwitch's 1.13. At 1 Mpps, p50 was 1.4 ms and p99 15 ms on 6.3 cores (idle, first version).
In a profile with 64 peers, 84% of the time was the kernel's, and 37% in one unlock, as when a wake-up ends. So little is left to gain in user space, and nothing was tried.

The benchmark probably bounds this case before the switch does. Each packet wakes one of 512 peer processes for about 45 us, and their 16 cores can do that 0.35 million times a
second. Open vSwitch's peers are one polling process.

## Source ports

With several workers each tenant has a tunnel source port for each of the four flow classes. All workers share those sockets, or a flow would change its path whenever it changed
its worker. Lanes divide the batches by the same hash, so a GSO message loses little more. A single worker keeps one port for each tenant, because four would quarter its batches.

## Held packets were overtaken

A new UDP flow within one host waits for its holders. The tunnel's reader gets their answer and replays the held packets, while the VM link's reader already passes the next one.
Of 1,000 flows of 100 packets, 11 were reordered. With `SendOrder`'s tickets it was 1 and 2 at a timeout of 5 ms, and 2, 0 and 0 at 100 ms. **One worker reorders 1, 0 and 2 too**, probably
because the hold queue keeps only a VM's own packets in order, not those for it.

## Floods

With 3 workers the neighbour lost nothing in any of the flood suite's 24 cases. Its latency was measured for three, with the switches under `SCHED_RR`:

| Flood | One worker: p50, p99 ms | Three workers |
| --- | --- | --- |
| UDP with GSO from the host | 1.2, 7 | 0.6, 10 |
| new UDP flows within the host | 1.8, 18 | 2.4, 29 |
| SYNs from the host | 1.8, 8 | 2.9 to 4.5, 22 to 117 in seven runs |

The likely cause is that SYNs spend their time under their shard's lock, which some of the neighbour's ports share, and a waiter that had gone to sleep could be overtaken without limit.

| Change to the lock | p50 ms | p99 ms |
| --- | --- | --- |
| a waiter spins with priority for 1 ms more (not kept) | 4.1, 2.9, 3.2 | 252, 470, 210 |
| a sleeping waiter is overtaken for at most 300 us | 2.9, 2.2, 2.4 | 151, 40, 15 |

So beside a SYN flood a neighbour is still slower with several workers than with one.

## What remains

- A reader receives about 1 million datagrams a second that GRO has not joined. More would need the first design in front of the lanes.
- One VM uses at most four workers in each direction besides the readers, and one flow one. Eight flow classes took 16 TCP streams of one pair from 18.8 to 22.3 Gbit/s, but
  were not measured with small packets.
- After a pause of the whole process, the readers do not wait for worker 0 to apply the edits that arrived meanwhile. Leases bound that as before.
