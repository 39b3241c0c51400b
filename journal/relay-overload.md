# 20,000 hosts, and an overloaded relay

## Problem

`scale-bench` had [collapsed](relay-tree.md#20000-hosts-the-first-attempt) at 20,000 hosts on a saturated machine. Times below are in ms.

Part of that was the measurement: at a load average of 70, the benchmark's four threads, which play every leaf and switch, got 12% of a core each.
But an idle machine still gave resubscriptions without a fault. There were three causes.

1. A relay looked up each of a switch's 40 scopes for every update and grant, which was 22% of its time, and then built and framed a message.
2. Renewals are open-loop, and a relay answered each in order. Once it was 1.8 s behind, every grant had expired on arrival.
3. A relay that was 400 ms behind looked dead, so its leaves and switches subscribed to another, which was as busy.

## Changes

| Change | Against cause |
| --- | --- |
| A stream is told which of its scopes changed. A leaf gets each delta once, with a list for each switch, and assembles the messages. | 1 |
| A lease request waits in the fan-out's queue, where a newer one replaces it. | 2 |
| A relay whose queue is 50 ms old says so, and its switches stay until their leases have 400 ms left. | 3 |
| Later (`7de47e7`): a leaf keeps back renewals while the relay has not read a batch for 50 ms, and does not move between overloaded relays. | 2, 3 |

The first three came together with [hedging](hedging.md) in `c805b8a`, and were not measured apart.

## Results

`scale-bench --threads 14 --seconds 8` on an idle machine of 32 vCPUs, with etcd on tmpfs. The runs of a row shared one cluster, so the versions did not alternate.

| Hosts, relays | Version | Last of 100 to 850 hosts, p50 / p99 | Last of all, p50 | Acknowledgement p99 | Resubscriptions |
| --- | --- | --- | --- | --- | --- |
| 2,000, 5 | before | 4.1 / 5.6, 3.9 / 6.8, 4.1 / 8.4 | 5.8, 5.6, 6.1 | 5.0, 4.7, 6.0 | 0 |
| | `4c23782` | 4.5 / 7.7, 4.5 / 7.3, 4.2 / 6.6 | 6.7, 5.6, 5.3 | 7.5, 5.8, 5.6 | 0 |
| | `7d892e9`, 5 s | 4.7 / 8.7, 4.8 / 7.0, 4.8 / 7.7 | 6.1, 6.6, 6.8 | 6.7, 6.3, 6.5 | 0 |
| 20,000, 5 | before | 17 / 250, 17 / 112, 34 / 146 | 63, 54, 79 | 35, 31, 44 | 0, 1,520, 2,440 |
| | `4c23782` | 12 / 29 | 27 | 19 | 0 |
| | `7d892e9`, 5 s | 12 / 33, 12 / 27 | 28, 26 | 19, 17 | 0 |
| 20,000, 1 | `4c23782` | 3,420 / 6,898 | 2,856 | 6,903 | 0 |

Rows with fewer than three runs reached our time limit, of which creating the policy takes two minutes. The p99 is 4 times that at 2,000 hosts, so the target of 2x is
**missed**. The acknowledgement alone is above it, and each relay uses over a core. More than five relays were not tried.

At 2,000 hosts nothing was gained, and the medians are 0.4 to 0.7 ms worse; those versions also hedge, and a tenth of their wide edits are awaited.
The last row is one relay with five relays' work. Edits queue at the client, but no lease lapsed.

Starving one relay of 4,000 hosts for 8 s, by stopping it for 60 ms of every 66 on a machine with a load average of 150, one run each:

| Version | Resubscriptions | Lapses |
| --- | --- | --- |
| before | 4,160 | 4,160 |
| `c805b8a` | 4,079 | 13,513 |
| `7de47e7` | 0 | 6,280 |

The count of lapses does not show their length: a switch that gets no lease in all that time counts once. So a relay that cannot serve each switch once
in a lease's duration still lets leases lapse, but it no longer causes more work. Switches without a leaf get no overload notice.

## What did not help

Relay cores at 4,000 hosts, side by side on a busy machine:

| Attempt | Without | With |
| --- | --- | --- |
| prefetching streams (in `7de47e7`, removed) | 0.37, 0.36, 0.33 | 0.40, 0.34, 0.34 |
| transparent huge pages in jemalloc | 0.40, 0.34, 0.34 | 0.36, 0.34, 0.33 |

The relay's main thread now spends 30% of its time in TLS reads and writes, 27% on handling input and 21% on choosing updates.

## The wait for enforcement

Switches report at once only when a controller asks, and it asks when the client's request arrives. If the last host is slower than that request,
the answer follows it by four hops, or two round trips; a test checks this. Otherwise the wait ends 3.5 round trips after the commit (4.5 if the leaf
has a machine of its own). `scale-bench` measured a median of 5 to 6 ms after the last host at 2,000 hosts, and 17 ms at 20,000. Asking for a report with every
update would remove the difference, but double the messages of all edits; it was not built.

## A region's collapse

The first run of `region.json`, with 222 switches and a leaf on each machine, never finished its set-up. Once the largest tenant's ports were created, the relays fell behind, and over 80% of the switches left their leaves.
Each then needed its own copy of the tenant, and none returned, since a preload prevented rebalancing. The first leases lapsed when the switches' peer datagrams had filled the underlay; this section is only about the control links.

**Reproduction.** 100 real switches and a leaf on four cores. All that the relays send them shares 10 Mbit/s and a queue of 300 packets. A tenant of 24,000 ports, about 1.5 MB, is created on all hosts in 1.5 s. One run of each row:

| Version | Hosts that have the tenant | Moves to a relay | Lapses | Sent, MB | Relays' CPU, s |
| --- | --- | --- | --- | --- | --- |
| before | 18 after 71 s | 289 | 430 | 89, and 504,000 packets dropped | 21 |
| switches stay and return (c4d18406) | all after 56 s | 0 | 305 | 69 | 8.8 |
| and the changes to transfers (cc9d596b) | all after 11 s | 0 | 0 | 12 | 1.7 |

The parts of each row were not measured apart.

**Staying.** A switch cannot tell a leaf that is cut off from one whose relays are slow, but the leaf can: only the second gets pongs. So the leaf sends the overload notice whenever its grants are late and it still gets pongs,
and the notice now holds a switch without a limit. The cost is that a switch whose leaf alone is behind a congested link loses its lease, although a link of its own would work.

**Wrong guess:** that this would suffice. With every relay slow, a leaf's own failover stalled the next relay with 100 subscriptions, which then looked silent too. The real log has two such moves in 0.3 s.
A leaf now treats a new upstream as overloaded for a lease's duration. A second failure in that time takes 0.8 s to notice instead of 0.1.

**Transfers.** The chunk cache was meant to send a tenant once, but sent 46 copies. A preload's window starts with fragments of 8 KiB, each switch's are cut at other offsets, and the two chunks at a fragment's ends are a third of it.

| Option | Outcome |
| --- | --- |
| name a part of a cached chunk | a new message, which a leaf of 0.3.0 lacks. Not built. |
| cut fragments at chunk boundaries | the sender would have to know the encoder's rule. Not built. |
| **64 KiB after a fragment that the leaf mostly had** | the ends are 4%, and the relay handles an eighth as many fragments |

The windows of all links forget a fragment after 15 or 200 ms, so on a slow link they bounded nothing, and grants waited behind the transfers. Each leaf now has a window too.
Every turn of a relay also visited each preloading stream twice, which was 15% of its time at 100 streams, and would be most of it at 2,000. Streams now wait for an event, and one choice among many transfers sends up to 16 fragments.

**Open.** A leaf that gets no pong for 0.5 s releases its switches, which then try all relays. Repeated datagrams are limited to 8,000 a second for each process, not for each machine.

## Binding a region's ports

On real machines, creating the region's ports in requests of 1,000 left hosts fenced for minutes. `bench/region.py bind-ports` does the same to subscribers that preload and lag as switches do.
With one relay, 2,000 hosts and a tenant of 64,000 ports, the relay has its share of a region: 6.3 MB for each host, or 12.5 GB, most of it the same for all. Five cores of a busy machine:

| Version | All hosts have all ports after, s | Longest fencing, s | The relay's CPU time, s |
| --- | --- | --- | --- |
| before | 86 | 64 | 54 |
| cb4ba907 | 25, 26 | 18, 20 | 15, 17 |

Creating the ports took 13 to 15 s in each run. The changes were measured together. Their shares are of the relay's profile before:

| Cost | Share | Change |
| --- | --- | --- |
| cutting each switch's fragment into chunks by its content, and sending the two at its ends | 12% | A chunk is now a flat of the message's Cord, which the switches' messages share already. Pieces and fragments end with whole chunks. |
| copying each piece and fragment five times | over 9% | Headers are prepended to Cords. Uncommitted deltas for preloading switches travel so too. |
| visiting every transfer to choose 16 fragments | 12% | The ready transfers are kept sorted. A turn builds eight pieces instead of one. |

The leaf's end and the wire format are unchanged. A snapshot of 1.05 MB for 100 switches now puts 1.74 MB on their leaf's link, against 2.98.

| Option | Outcome |
| --- | --- |
| the leaf paces each switch's transfer, and the relay names byte ranges | constant work for each switch, but a second protocol beside that of 0.3.0's leaves. Not built. |
| identify a chunk by its address | saves comparing it, 9% of the relay now. Not built. |
| a fragment is slightly under 8 KiB, so a window of one admitted two | a fault of the first version, seen in a trace |

**What remains** is at the receivers. The benchmark's own took 33 s of CPU time, half of it copying, and got 1.3 cores. Sixty real switches among 10,000 registered hosts took 1.4 s each for all 460,000 ports, with no lapse.
Of that, 40% compacted the policy cache as it doubled, and 17% was pings to holders that did not exist. So a machine with a hundred switches on three cores needs most of a minute.
A host whose own port is in every request cannot let the tenant lag, and is fenced while it is over 1.8 s behind.

**A leaf that its relay did not hear.** The new timing made seed 4 of `shared-groups` fail, through an older bug. After a one-way cut, the upstream's edits excused its missing pongs, and the leaf told its switches
to stay until their leases had lapsed. Frames now excuse pongs for 0.5 s, and after that only if they have a grant or chunks.

**Takeovers. Wrong guess:** that a long turn of the sequencer caused them. While 460,000 ports were bound, its longest was about 40 ms, and a takeover needs 390. In a cold start, where one happened every time, the controller had no stall either.
It asked to be replaced, because a majority of the relays were silent for 450 ms while they loaded its snapshot. A relay that has been sent a snapshot now counts as heard for 200 ns a byte.
Overloaded relays would cause the same request, which may explain the takeovers on real machines; their logs are gone.
