# What a packet costs

[Encryption and eight flow classes](datapath-scaling.md) had taken one worker from 3.8 Mpps to about 2.5. *Loaded* figures are from five cores of a shared Intel machine (Emerald Rapids, 2.1 GHz).
*Idle* ones are from 32 vCPUs of an AMD EPYC without AVX-512.

## The parts of the regression

Three clusters ran side by side, loaded, and took turns at 1.7 Mpps to 3 peers with one worker. The cells are the switch's CPU time for a packet, in ns.

| Build | Runs | Packets in a UDP message |
| --- | --- | --- |
| 0.3.0 | 412, 447, 427, 419 | 12.6 |
| 05e66285 with one flow class | 513, 429, 495, 504 | 13.1 |
| 05e66285 | 567, 570, 595, 592, which is saturation | 6.1 |

So encryption costs about 60 ns there, and the classes at least 90. The cipher is 12% of the profile, against 4% for 0.3.0's tag.

## Stalls in user space

`pipeline_bench`, small packets on 50,000 connections. The builds ran at once on one core, loaded; the cells are their best rates in Mpps.

| Change, each on top of the one before | Runs |
| --- | --- |
| before | 5.67, 5.41, 5.22 |
| the cipher does not read a header that was just written | 5.94, 5.72, 5.51 |
| `-mtune=skylake` | 6.50, 6.35, 6.25 |

The cipher took 41 ns for a small packet, and 62 if its 60 bytes of associated data had just been stored in narrow fields, because a wide load cannot be forwarded from those. The sender now writes eight headers before it
encrypts, and the receiver copies a header only to clear a reserved bit. **A wrong guess:** that the nonce stalls too. It costs 2 ns, and the replay window's atomic operation 3.

GCC's generic tuning clears a structure of over 80 bytes with `REP STOS`. Those were 5 to 8% of the samples in each direction's loop, and one had been worked around with inline assembly. The tuning for
`znver3` still uses it for some sizes.

## Handshakes

Idle, 500,000 handshakes a second had a p99 of 23 ms. **A wrong guess:** page faults of the growing table. The p99 of each 25 ms showed a peak every 90 ms instead, which is when all ports push their changes to their
holders. A port pushed sooner only with 512 changes, so 40 ports could send 60,000 records at once, and each holder stored them under its shards' locks. The common flush lets idle ports share datagrams, so it stays.

| Changes that start a push | p99 in ms at 100,000 a second, one worker, loaded | at 200,000, which saturates it |
| --- | --- | --- |
| 512 | 7.3, 6.3, 6.3, 7.1 | 40, 22, 17, 17 |
| 128 | 6.6, 4.7, 5.8, 46 | 10, 9.4, 15, 14 |
| 64, chosen | 4.1, 4.7, 5.5, 6.0 | 8.4, 10, 22, 16 |
| 32 | 3.9, 3.9, 3.9, 3.8 | 8.1, 29, 59, 5.8 |

The price is an acknowledgement for every 64 changes, and fewer opens and closes that share a record, at ports with over 700 changes a second.

Idle, with 8 workers and three alternating runs, the gain is smaller than that. The first load on a new cluster, 125,000 a second, had a p99 of 9 to 14 ms with either value; that was not traced.

| Handshakes a second | p99 in ms with 512 | With 64 |
| --- | --- | --- |
| 250,000 | 8.9, 5.8, 5.0 | 4.5, 2.5, 6.0 |
| 500,000 | 7.1, 6.6, 6.3 | 6.3, 4.7, 4.7 |
| 750,000 | 16, 13, 11 | 14, 10, 12 |
| 1M | 16, 16, 14 | 23, 14, 16 |

The 23 ms above were a first load too, and under a profiler, so they overstate what the change removed.

## Streams and idle workers

With polling off, 16 streams kept single workers of one switch between 10% and 100% busy. A device's queue had a fixed worker, and only sockets moved. Now the queue balancer moves both. A fluid model of TCP's shares
predicted +19% from that, and +13% more from 16 flow classes, because 16 streams leave one of eight tunnel queues empty and put three or more in others.

| Idle, 8 workers, two transfers in each of three turns | Gbit/s | Mean | HTTP, thousands/s |
| --- | --- | --- | --- |
| fixed workers | 29.3, 25.5; 31.3, 32.9; 30.7, 32.0 | 30.3 | 213, 228, 249 |
| moving device queues, chosen | 31.8, 29.6; 32.7, 32.3; 32.9, 34.7 | 32.3 | 202, 217, 257 |
| also `kFlowClassShift` = 4 | 34.6, 35.2; 36.7, 36.8; 37.0, 34.7 | 35.8 | 211, 240, 224 |
| kernel VXLAN | 108; 112; 111 | | 167, 177, 178 |

The moves gain 7%, with overlapping ranges. Sixteen classes gain 11% more, and reach 0.32 of the kernel. They are not adopted: they double each tenant's sockets, and would halve the messages of small packets again unless only devices used them.

## What limits each case

All idle, with 8 workers unless stated.

| Case | Measured bottleneck |
| --- | --- |
| small packets to 3 peers, 11 to 13 Mpps | Every worker is saturated, at 650 ns a packet, and 71% of that is user space: the cipher 23%, the lookups and verdicts 18%, the rest of the codec 7%, the send queue 4%, shard locks 2%. Without policy and cipher the same I/O carries 33 Mpps. 25 Mpps would need 320 ns, which the kernel's 190 and the cipher's 150 already exceed. |
| the same with one worker, 1.9 to 2.7 | The cipher and the flow classes, as above. The 18% gained in memory do not show in this peak. |
| 16 streams, 32 Gbit/s | The cipher takes 22 to 25%, the kernel's two copies 16%, and waking the receiving processes 10% of the receiver. Workers are idle for about 15% of the time, for lack of classes. |
| handshakes, 1.3 to 1.4M/s | The machine is full: the four switches keep about 21 cores busy beside the generator's 8. At 1M/s, waits for shard locks take 15% of the switch's time, and its control thread, which stores all replicas, is 56% busy. No other function takes over 4%. |
| 512 peers, 1 Mpps with a p99 of 1 ms | The kernel takes 80%, for one message for each packet, in a flat profile. Eight cores that only send and receive reach 2.2 Mpps, so twice Open vSwitch's 1.5 needs [AF_XDP](af-xdp.md). With more delay the batches grow: 2 Mpps had a p99 of 2.8 ms, and 3 Mpps of 16 ms, without loss (one run). |
| a packet in `baseline` | Not profiled again. [Wake-ups and system calls](datapath-scaling.md#a-packet-in-baseline) alone were estimated at 21 us. |

libipsec-mb 1.3 uses VAES only with AVX-512. On this CPU it takes 51 ns for a small packet and 367 for a full one on an otherwise idle machine, against 35 to 50 and about 150 on the Intel one. Its SSE and AVX variants are slower still, at 77 to 79 and 400.

**The one-worker peak is probably understated.** For a lease's length after a port is created, each delivery of its packets is recorded as after a migration, which was 6% of a profile. The suite `small` starts its search at once, at 2 Mpps.
If that step and the next fail, the search cannot return more than 1.895, which is what two of the three runs gave. Waiting as the suite `handshakes` does was not tried.

## Not kept, or not built

| Option | Why |
| --- | --- |
| One worker collects for 400 or 700 us, not 200, at high rates | At 2 Mpps, loaded: 476, 468, 492 and 447, 463, 499 ns, against 480, 497, 495. The peak did not change, and each hop waits longer. |
| One flow class for a sender with one worker | At the same rate 441, 449, 402 ns, but under overload only 2% faster. A migration would change a flow's queue at the receiver, where the older packets would be dropped as overtaken. |
| One class towards a receiver that says it has one queue | Safe only if that statement is a lease, and a receiver that gains workers keeps one queue until it has expired. It would help only between two switches with one worker each. |
| Inlining all of `StartSealing` | 5.67, 6.37, 5.33 Mpps in memory, against 5.29, 6.34, 5.49. |
| A cipher for several small packets at once | Still the largest gain that is left, and still only as hand-written cryptography. |
