# Packet I/O

All figures are from a 32-vCPU AMD EPYC virtual machine, on loopback. "Idle" means that nothing else ran on it. The method
is in `bench/datapath/README.md`.

## Where a datagram's 5 microseconds go

One thread sent 118-byte datagrams to 512 bound sockets on which nobody waited, then received them. CPU microseconds for
each datagram, as the median of 60 interleaved rounds, in three runs on a busy machine:

| Interface | Run 1 | Run 2 | Run 3 |
| --- | --- | --- | --- |
| `sendto` | 6.29 | 7.56 | 4.62 |
| `sendmmsg`, 64 at a time | 6.31 | 7.56 | 4.48 |
| the same, with the socket in an epoll set | 6.49 | 7.78 | 4.68 |
| the same, with `IP_PMTUDISC_DO` (no IP ID to choose) | 5.94 | 7.08 | 4.29 |
| `send` on a connected socket for each peer | 6.17 | 7.44 | 4.35 |
| io_uring `sendmsg`, 512 at a time | 6.72 | 8.31 | 4.78 |
| io_uring `send`, connected and registered sockets | 6.37 | 7.85 | 4.43 |
| `recvmmsg` with source address and GRO control data | 0.97 | 1.25 | 0.70 |
| `recvmmsg` without them | 0.91 | 1.20 | 0.62 |
| io_uring multishot `recvmsg` with provided buffers | 1.05 | 1.40 | 0.74 |

The guess that system calls or route lookups were the cost was wrong. `sendmmsg` saves at most 3% over `sendto`, connected
sockets 2 to 3%, and io_uring's `sendmsg` is 6 to 10% slower. The time is the kernel's work for each socket buffer,
and on loopback that includes the receiving side.

- Connected sockets would cost a descriptor for each peer, for 3%.
- `IP_PMTUDISC_DO` gains 4 to 6% (3 to 7% in three later runs). It was first rejected, because it would break an underlay with a
  smaller MTU. Now a socket starts with it and gives it up at the first `EMSGSIZE`.
- Not asking for the source address saves 10 to 15% of a receive (0.74, 0.92 and 1.20 us against 0.67, 0.83 and 1.03), so the tunnel does not.
- AF_XDP or AF_PACKET would bypass the stack. They need privileges, which a switch must not, and were not tried.

It is worse when the receiver sleeps. With 512 null forwarders as peers, `perf` put 56% of the sender's time under
`sock_def_readable`, which wakes the peer's process, and the forwarder reached 0.14 Mpps on a busy machine. That cost
belongs to having all peers on one machine, so the benchmark confines them to a few cores under `SCHED_BATCH`.

## So the only lever is packets for each message

A pass reads its socket until it is empty and sends afterwards, grouped by destination. An idle switch sends one packet at
once; a busy one finds a backlog, and the larger the backlog, the cheaper each packet. A timer that collects packets would
add its delay at low load too, so one runs only while wake-ups are frequent ([wake-ups.md](wake-ups.md)).

With 512 peers on 8 cores and the measured process on a core of its own, two runs on an idle machine:

| Offered Mpps | Null forwarder: delivered | p50 ms | Switch: delivered | p50 ms |
| --- | --- | --- | --- | --- |
| 0.1 | 0.10, 0.10 | 0.11, 0.12 | 0.10, 0.10 | 0.31, 0.31 |
| 0.4 | 0.40, 0.40 | 3.3, 4.7 | 0.39, 0.39 | 7.1, 8.9 |
| 0.8 | 0.80, 0.74 (loss) | 5.2, 16 | 0.70 (loss), 0.67 (loss) | 143, 134 |
| 1.2 | 1.19, 1.20 | 6.6, 7.6 | 1.18, 0.91 (loss) | 10, 185 |
| 1.6 | 1.53, 1.42 (loss) | 10, 22 | 1.15 (loss), 1.11 (loss) | 235, 201 |

The core is full from 0.1 Mpps on, and all further throughput is bought with milliseconds of queueing. The switch is
repeatably lossless at 0.4 Mpps. Above that the results are not even monotonic, because the peers and the load generator
saturate too and a peer that falls behind sends larger batches: the null forwarder's peak was 0.44 Mpps with the peers on 12
cores and 2.2 with them on 5. Which process dropped the lost packets was not determined. One machine cannot settle this case.

GSO needs equally sized segments. Padding everything to the largest packet would multiply the bytes of an acknowledgement by
twelve, and a message for each size would defeat batching, so there are three size classes. Reordering within a TCP stream
looks like loss, so a packet never takes a lower class than an earlier one of its flow.

The kernel's `udp_send_skb` refuses a message with more than `UDP_MAX_SEGMENTS` segments (`EINVAL`), a segment above the route's
MTU (`EINVAL`, or `EMSGSIZE` in newer kernels) and IPsec routes (`EIO`). This kernel accepts 128 segments. The sender tries that,
drops to 64 if refused, and resends any refused message as single datagrams.

## Batches that fit the cache

The first version read 32 messages of up to 64 KiB at once and sent at 1 MiB. With mixed sizes, `memmove`, the tag and the
kernel's copy out took 41% of the time, on a core with 1 MiB of L2 cache. Mpps per core with mixed sizes, three alternating
rounds of two steps each, on a busy machine:

| Read at once | Send at | Median | Range | Small packets, median |
| --- | --- | --- | --- | --- |
| 2 MiB | 1 MiB | 1.16 | 1.14-1.39 | 3.3 |
| 128 KiB | 1 MiB | 1.57 | 1.20-1.97 | 3.3 |
| 2 MiB | 128 KiB | 1.50 | 1.19-1.89 | 3.4 |
| 64 KiB | 64 KiB | 1.40 | 1.25-1.74 | 4.3 |
| 128 KiB | 128 KiB | 1.56 | 1.39-1.66 | 3.5 |
| 128 KiB | 256 KiB | 1.76 | 1.26-2.11 | 3.9 |

Either limit alone gains about 30%. The last five rows are within each other's noise; the last was chosen. The send limit
grows by 32 KiB for each recent destination, up to 1 MiB, because with hundreds of peers messages cost more than cache misses.

On the idle machine the two limits together took the null forwarder from 2.15 (one run) to 2.73 and 3.05 Mpps with mixed sizes,
but the switch only from 1.35 to 1.40, 1.55 and 1.55, so the busy machine had exaggerated the gain. Small packets went from 4.6
to 3.5, 4.1 and 4.3, while the null forwarder's stayed at 8.2 to 8.5; the datapath changed between those commits too, and the
cause was not isolated.

Not tried: sending large packets with an iovec each, which would save one of the two copies in user space.

## One thread for packets and edits

The relay's link is read on the forwarding thread, so an edit is enforced within one wake-up and needs no lock. The price is
that an edit waits for the current pass, which stops reading after 500 us.

## Draining both sockets before the costly flush

Sending to 500 peers takes about 2.5 ms. At first each socket had its own pass, which could read for as long as the previous one had
sent. That gave the tunnel less than half of the time, although its single datagrams need more, so it overflowed at 0.8 Mpps while the
switch spent its time on small batches. Now one pass reads both sockets in turn. While either has a backlog, tunnel datagrams are
collected across passes, for up to four times as long as the last flush took and at most 10 ms.

With 512 peer processes on a busy machine the peers were the limit, and one binary varied threefold. So this was measured on the null
forwarder with 512 polled sockets as peers, half of the load as single tunnel datagrams, for 1 s:

| Offered Mpps | A pass for each socket: loss | Inbound p50, ms | Both sockets, with `IP_PMTUDISC_DO`: loss | Inbound p50, ms |
| --- | --- | --- | --- | --- |
| 0.4 | 0, 0, 0 | 0.6, 2.2, 4.9 | 0, 0, 0 | 2.0, 2.6, 2.3 |
| 0.8 | 4%, 0, 6% | 46, 25, 85 | 0, 0, 0 | 3.9, 3.4, 2.4 |
| 1.0 | 20%, 19%, 0 | 123, 114, 4.3 | 0, 0, 0 | 1.7, 2.2, 1.7 |
| 1.2 | 0, 0, 28% | 3.0, 3.1, 128 | 6%, 11%, 10% | 21, 68, 70 |

The machine's speed drifted between rows, which is why the last one favours the old code. The limit is now receiving single datagrams, at
about 1 us each. A receive limit for each socket, with no source addresses on the tunnel, was within the noise: at 1.1 Mpps it lost 0, 0, 2% and 12%,
against 9%, 9%, 12% and 0.

## Tuning that showed nothing

CPU us per packet with mixed sizes under overload, nine alternating runs of 0.4 s on a busy machine:

| Change | Median | Range |
| --- | --- | --- |
| none | 0.48 | 0.37-0.70 |
| half-sized receive, batch and staging limits | 0.54 | 0.44-0.68 |
| a staging buffer of 64 KiB | 0.51 | 0.43-0.81 |
| sending at 512 KiB | 0.53 | 0.49-0.80 |
| padding up to 12 packets into the next size class, not 4 | 0.54 | 0.36-0.60 |
| `MADV_COLLAPSE` on each full 2 MiB of the state file (whether it succeeded was not checked) | 0.54 | 0.46-0.64 |

None was kept. Writing packets straight into their GSO message was not built: all copying in user space is 6 to 7% of the profile, and
the segment size would have to be guessed before the batch is known.

## Peers that do not answer ARP

The kernel queues datagrams for an unresolved neighbour, up to 208 KiB each, and charges them to the sending socket. With Debian's
default buffer limit, a few dead peers on one segment made every send fail with `EAGAIN`, also to healthy peers. A larger buffer only
raises the number, and a socket for each peer costs 2,000 descriptors. The sender now opens a new socket whenever the buffer is full.

## Busy polling

At 1,000 packets per second the one-way latency through two switches was 123 us on an idle machine, the null forwarder's 119
and Open vSwitch's 35. Open vSwitch polls, and our two switches each wake from idle. `busy_poll_microseconds` polls for a while
after each packet. It is off because any trickle of packets then costs a core, where sleeping costs 5% of one at this rate.
In three later runs it lowered the median from 107, 119 and 98 us to 74, 59 and 55 us.

## Start-up

From `exec` until packets pass both ways, with no loss afterwards; the median of three, on an idle machine:

| Entries | With the state file | After a wipe |
| --- | --- | --- |
| 50,000 | 22 ms | 27 ms |
| 250,000 | 61 ms | 31 ms |

The sockets are bound before anything is loaded, so packets queue instead of being lost, and OpenSSL initializes on another
thread meanwhile. With 250,000 entries a wipe is faster than a restart: attaching checks every entry first, whereas a wiped
switch recovers the busy connections from their other ends while the backups stream in. In a profile on a busy machine, the
dynamic linker's work on 40 libraries took about as long as attaching 50,000 entries. Static linking was not tried.

## After tuning, on an idle machine

`bench/datapath/run.py`, three alternating runs of `ee0d985` and `846ea82` on 32 idle vCPUs, with no wrong verdict. The hypervisor
withheld 46 s of CPU time in the second run of `846ea82`, and under 5 s in each of the others. Open vSwitch ran once.

| Case | `ee0d985` | `846ea82` | Null forwarder | Open vSwitch |
| --- | --- | --- | --- | --- |
| small packets, Mpps (GSO bound 7.66, 7.55, 7.36; 0.27, 0.27, 0.25 without GSO) | 4.27, 3.87, 4.28 | 3.46, 4.82, 4.32 | 10.6, 7.62, 7.62 | 0.259 |
| mixed sizes, Mpps | 1.38, 1.72, 1.51 | 2.16, 2.13, 1.73 | 2.73, 3.05, 2.44 | 0.282 |
| new connections, millions/s | 1.09, 1.11, 1.03 | 0.87, 1.28, 1.41 | | 0.251 |
| one TCP stream, Gbit/s | 5.85, 7.11, 6.77 | 6.08, 5.41, 6.18 | | 1.93 |
| 1,000 packets/s, p50 us | 90, 94, 98 | 106, 111, 94 | 86, 78, 74 | 41 |
| the same with busy polling | 57, 57, 59 | 49, 59, 47 | | |
| 2,500 packets/s, CPU us per packet | | 33, 39, 35 | 26, 28, 26 | 408 |
| the same, coalescing for 2 ms (p50 1.1 to 1.2 ms) | | 21, 21, 17 | | |
| 100,000 packets/s, p50 us | 98, 98, 111 | 328, 344, 344 | 311, 328, 311 | 25 |
| the same, cores | 0.84, 0.86, 0.87 | 0.39, 0.44, 0.41 | 0.36, 0.39, 0.34 | 1.01 |
| restart with 50,000 entries; after a wipe, ms | | 18, 22, 21; 24, 24, 26 | | |
| with 250,000 | | 38, 31, 43; 29, 26, 32 | | |

Mixed sizes gained about 40% in the median. For small packets, new connections and the TCP stream the ranges overlap.

With 512 peers each cell is delivered Mpps, then p50 / p99 ms, then the share lost, if any. Epochwall denies 1% of what is offered.

| Offered | Run | `ee0d985` | `846ea82` | Null forwarder |
| --- | --- | --- | --- | --- |
| 0.1 | 1 | 0.10, 0.4 / 2.9 | 0.10, 0.6 / 3.5 | 0.10, 0.3 / 1.5 |
| | 2 | 0.10, 0.5 / 3.2 | 0.10, 0.8 / 3.7 | 0.10, 0.4 / 1.5 |
| | 3 | 0.10, 0.3 / 2.4 | 0.10, 0.7 / 4.1 | 0.10, 0.3 / 0.8 |
| 0.4 | 1 | 0.40, 9.4 / 38 | 0.39, 5.8 / 15 | 0.40, 3.7 / 12 |
| | 2 | 0.39, 7.9 / 19 | 0.39, 6.0 / 20 | 0.40, 5.0 / 12 |
| | 3 | 0.40, 10 / 36 | 0.39, 5.8 / 14 | 0.40, 3.8 / 10 |
| 0.8 | 1 | 0.65, 168 / 503, 2% | 0.79, 6.3 / 30 | 0.80, 4.5 / 14 |
| | 2 | 0.70, 84 / 369, 2% | 0.79, 7.1 / 29 | 0.80, 5.8 / 18 |
| | 3 | 0.69, 50 / 285, 3% | 0.79, 6.8 / 26 | 0.80, 5.0 / 13 |
| 1.2 | 1 | 1.01, 122 / 210, 7% | 1.18, 7.9 / 65 | 1.20, 5.0 / 13 |
| | 2 | 0.87, 176 / 520, 9% | 1.18, 8.4 / 84 | 1.19, 6.0 / 16 |
| | 3 | 0.82, 184 / 470, 16% | 1.18, 7.3 / 50 | 1.20, 5.5 / 17 |
| 1.6 | 1 | 1.17, 184 / 470, 8% | 1.57, 12 / 97 | 1.43, 71 / 319 |
| | 2 | 1.35, 52 / 369 | 1.33, 19 / 226, 13% | 1.56, 7.3 / 40 |
| | 3 | 1.17, 193 / 352, 13% | 1.48, 14 / 260, 6% | 1.47, 12 / 117, 1% |

The rate that no run lost packets at rose from 0.4 to 1.2 Mpps. The best step without loss is 110%, 76% and 99% of the null
forwarder's, but steps of 0.4 Mpps are too coarse to settle a target of 85%. The switch's core is full at every one of these rates.
