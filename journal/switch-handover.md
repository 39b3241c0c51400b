# Restarting a switch without losing packets

## Problem

A restart closed the switch's sockets. At 20,000 packets/s, `node restart` of 0.1.0 lost 780 to 1,320 packets, and a TCP stream through TUN
ports stalled for 105 to 224 ms. Keeping the sockets open is not enough: a start takes about 40 ms at 250,000 entries, and even `--version` takes 16.

Unless a figure is given, an option was rejected by argument and not built.

## Sockets that outlive the switch

| Option | Assessment |
| --- | --- |
| systemd's descriptor store | A local cluster has no systemd, so it would be a second mechanism. |
| Descriptors in flight in a socket that holds itself | The kernel collects such cycles. |
| A fork of the switch | Keeps the old program's relocated pages, and looks like a second switch. |
| **A small program that stores the last message of its client** | Chosen. 140 kB of proportional memory and 44 kB of page tables, and it does not wake while idle. Linked like the other programs, it loaded 16 libraries. |

The message has each queue's tenant and the drop count that was already reported, so a flooder stays isolated and no overflow is counted twice.
It has the socket for TUN devices too. Otherwise queued packets would reach the new switch before their device did.

The keeper exits after 2 s without a switch, which is the longest wait inside one. That discards stale packets without a timestamp on each
datagram, and leaves nothing behind a deleted cluster. The price is that a longer outage loses its last 2 s too.

## The successor

| Question | Choice | Rejected |
| --- | --- | --- |
| Who owns the table | Whichever process reads an eventfd that holds one token. The predecessor tries after 50 ms. | Releasing the file lock. A predecessor that got it back could not tell whether the successor had written and died. Acknowledgements cannot tell a paused peer from a dead one. |
| The policy | The successor follows the cache file, and the two compare its chained checksum. | A subscription of its own. It would report epochs as enforced that the forwarding process had not applied, and a relay keeps one link for each host. |
| Leases | Handed over as remaining times, and only with an identical policy. | Asking peers, which takes a round trip and does not open the admission gate. |
| The index | Built from the live table. The predecessor flags the pages that change, and only those are read again. | An index in shared memory needs crash consistency and becomes a stored format. Copying it takes time in proportion to the table. |

The first version never cleared those flags, so a retry had more to do than the attempt before it. A successor that finds over 500 changed pages
now declines and catches up while the predecessor forwards. At 200,000 handshake packets/s on 800,000 entries that gained nothing (longest delays of 4, 11 and
5 ms before, 5, 14 and 4 after), because consecutive opens share pages. It is kept for larger tables with scattered changes, which were not measured.

A trial TLS handshake before the takeover gained nothing and was removed: the longest delay around 16 handovers was 2.4 to 3.7 ms with it, and 2.1 to 5.0 ms without (medians 3.0 and 2.8).

## Held packets

With queued packets arriving all at once, a wipe at 250,000 entries lost 11,000 to 17,000 of 40,000 packets in five of ten runs (normal priority, load 100).

- Every message of a restore replayed the port's held packets, up to 512 for each message. The answers then queued behind the replays, and more packets were held.
  A replay now follows only an answer that can release a packet.
- A packet that was held behind another during a replay waited for the 50 ms retry, and so did every packet behind it.
- A holder ignored an open that came before it had attached the replica or applied the binding, and a wiped holder's request repeated only opens. The host
  waited 20 to 500 ms for its retry. The holder now asks again as soon as it can serve.

The three were measured only together. Six runs then lost 2 packets, at one kill, with longest delays of 109 to 159 ms.

A delay after a re-allow was not reproduced. An exchange right after one took 0.5 to 2.5 ms (0.1.0: 0.5 to 1.4). With either end cut off from the relays, no
delivered packet took over 19 ms (26).

## Measurements

`bench/datapath/run.py --suites restart` with one shard: 250,000 entries and 20,000 packets/s. Both versions ran side by side, nine times each, under `SCHED_RR` on a machine with a load of
73 to 79 on 32 cores. **Without any restart, the longest delay of such a run was 2 to 55 ms.**

| Event | Lost, now | 0.1.0 | Longest delay now, ms |
| --- | --- | --- | --- |
| planned | 0 | 781 to 1,323 | 6.0, 46, 6.8, 3.8, 3.3, 3.0, 16, 16, 2.8 |
| killed | 2 in one run | 376 to 629 | 52, 52, 63, 52, 40, 44, 42, 122, 252 |
| wiped | 0 | 586 to 947 | 63, 61, 63, 40, 42, 76, 36, 38, 50 |
| 2M entries, three runs: planned; killed; wiped | 2 in one wipe | | 7.6, 52, 8.9; 260, 227, 302; 201, 285, 302 |

Counting only packets sent from 15 ms before a takeover to 60 ms after it gives the 2.1 to 5.0 ms above. Forwarding itself stops for 1.2 to 1.9 ms, and for 4 to 6 ms
at 2M entries. At normal priority the same window had 4 to 57 ms, and the rest of those runs 15 to 436 ms. One run of about 80 under `SCHED_RR` stalled for
906 ms, without loss. It had the trial handshake, and the cause was not found.

| Longest gap in a paced TCP stream through TUN ports, ms | Now | 0.1.0 |
| --- | --- | --- |
| `node restart` | 2.8 to 30, median 14 | 105 to 224, median 217 |
| a kill and `node start` | 46 to 85 | 51 to 227, median 221 |

## What remains

- A killed switch rebuilds its index before it forwards, so above about 250,000 entries it takes more than 50 ms.
- A successor that is paused shares the table's lock. If the predecessor is killed meanwhile, no third process can start until `node restart` has killed the successor at its timeout.
- Drop counts and rule hits start from zero in each process. The counts of packets for each peer continue.
