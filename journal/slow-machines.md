# Keeping a slow machine's leases

## Problem

On 255 machines, the worst one had over 30% of its CPU time stolen and dropped packets. Its leaf changed relay 28 times, its nine switches failed over 62 times, and two leases
lapsed. The goal: no lapse while a round trip takes under 1 s at 20% loss, and no other host waits for that machine.

To reproduce it on one machine, policy routing in a network namespace sends a node's packets through a TUN device, which returns them late or not at all, and SIGSTOP takes the CPU in
random slices. The loss applies in each direction. Release 0.3.0 then refused new connections for 93% of the time.

## The budget

A grant has at least 1.7 s left when the relay sends it, counted from the request. At a round trip of 1 s it covers 0.7 s after its arrival, and the next request follows 0.2 s later.
So the two directions together may add 0.5 s. A retransmission that waits for the receiver takes a round trip, and cannot be in time. Neither can a move to another relay.

## Options

| Design | Outcome |
| --- | --- |
| a longer lease | breaks the 2 s deadline. Not built. |
| lease requests and grants in redundant datagrams | The first plan. With 300 edits/s each grant names a new epoch, which the switch has only once the stream has delivered everything before it. The grants would arrive, and cover nothing. Not built. |
| such datagrams with the urgent edits in them | needs a second way to assemble updates, in relays, leaves and switches, and a new lease argument. Not built. |
| several TCP connections with the same bytes | each backs off on its own losses. Not built. |
| TCP alone, without vain failovers | the middle column below: it helps, but not enough |
| **the link's own bytes in redundant datagrams** | Below the protocol, so leases, updates, reports and queries all gain, and neither the lease argument nor the model changes. |
| an erasure code instead of copies | would need about 1.5 times the bytes instead of 9, but a switch's stream is a few kB/s and fits one datagram a tick. Not built. |

The sender notices by itself, from the kernel's count of unacknowledged bytes. A signal from the receiver would come half a round trip too late, and a healthy link sends nothing.
The offer is one field appended to the link's first message, which 0.3.0 ignores, so the cluster version is not needed. Keys come from the TLS session.

Copies on a narrow link would only lengthen its queue. So a message of over 4 KiB, and whatever follows it, is repeated only while the peer reports lost datagrams, and the rate halves when over a third are lost.

## What else had to change

Each of these would have cost a lease by itself, going by the code. They were fixed together, and not measured apart.

- A grant was fresh only with 1.3 s left, which no grant has after 0.5 s. The switch then moved to whichever relay answered next. It now needs a relay that is ahead by that relay's own
  round trip plus up to 400 ms. The same holds for leaves, by their pings.
- A link was closed after 1 s of silence, which the onset of the delay itself causes. A new one had 1 or 2 s for three round trips, so it never opened. Now 1.8 s, and eight of the kernel's round trips more.
- A leaf held back its renewals until the relay had echoed the last batch, so it would renew once a round trip. It now does so only if the relay's kernel has the bytes.
- A switch left a relay that was reported silent, for a standby that was just as far away. The standby must now answer a ping quickly.
- A hedge that is ahead can restart a session, so a slow leaf does not hedge.

## Results

One switch, 12 to 14 edits/s for its tenant, 30 s, one run for each cell, on three cores of a saturated machine. Cells are the share of the time in which it refused new connections, and in
brackets its changes of relay. For the middle column a packet filter dropped the datagrams.

| Round trip, loss | 0.3.0 | Fewer failovers | And datagrams |
| --- | --- | --- | --- |
| 20 ms, 20% | 0 (4) | 0 (7) | 0 (0) |
| 300 ms, 20% | 9.8% (5) | 2.6% (0) | 0 (0) |
| 950 ms, none | 4.7% (0) | 1.8% (0) | 0 (0) |
| 950 ms, 20% | 93.5% (0) | 69.4% (3) | 0 (0) |
| the same through a leaf | 91.7% (0) | 83.8% (6) | 0 (0) in 18 runs of 15 s |
| 950 ms, 20%, and an edit of 5,000 addresses | | | 0 |
| the same with 20,000 | | | **0.6%** |
| 950 ms, 40% | | | 1.9% |
| 1,300 ms, 20% | | | 0.3% |

The slow switch sent 86 datagrams a second and received 79, including those of the links that it keeps for comparison. Its leaf sent 130 and received 170.

`bench/workloads/slow-machine.json` has 15 hosts, 300 edits/s and a revocation of 40,000 connections, while three switches are slow for 60 s. For 0.3.0, this release's benchmark and simulated hosts ran
that release's daemons, without zones.

| | 0.3.0 | Now |
| --- | --- | --- |
| passed | 0 of 1 | 1 of 1 |
| lease lapses | 4 | 0 |
| packets dropped as `lease_expired`; `admission_closed` | 25,876; 10,658 | 0; 0 |
| changes of relay | 5 | 0 |
| packets of other hosts' same-host opens that took over 200 ms, of 28,400 | 14 | 0 |
| denied packets that passed | 0 | 0 |

Those two runs were on the saturated cores. On an idle machine this release passed three more of three. Release 0.3.0 was not repeated there.

## Wrong guesses

- **The first benchmark run passed without the fault.** `ip rule flush priority 0` deletes nothing, so no packet took the slow path. It showed in a count of 0 lost packets, and a test now requires losses.
- **Leaves seemed to fail:** 11.5% in the first run, and up to 94% with eight clusters on three cores. The delay ran in a Python thread of the test, which then fell seconds behind. With a real-time process of its own,
  18 of 18 runs had no lapse. The table's other cells are from the thread, so their real round trips may have been longer, which would count against every column.
- **Keeping the lease harmed the other hosts.** A switch without a lease answers no ping, so 0.3.0 stopped choosing the slow host as a holder. With its lease it was listed again every few seconds, and
  failed again: 70 placement epochs in 40 s against 10, and 9 of 666 reversed tuples waited 0.27 s. A pong now echoes the ping's time, and a slow host is chosen last. The first version
  preferred any fast host, and the simulator's `zones` profile found ports without a holder in some zone, so the spread over zones comes first. Ordinary opens need two of three holders,
  and none of 672 took over 10 ms.

## What remains

- An update of more than about 100 kB needs several round trips, so at 1 s it lets the lease lapse briefly. So does the failure of a slow switch's own relay.
- A holder that has become slow while no packet waited for it, and loses none, stays listed. Reversing a tuple then takes its round trip.
- TCP still carries every byte, however late. If it makes no progress at all, the link closes at 256 MiB.
- Links between controllers and relays have no datagrams: their majorities do without a slow member.
- The simulator's links are reliable streams, so it runs the new failover rules but not the datagrams. Those have a randomized test of their own.
