# Scaling the encrypted path

After [independent workers](worker-independence.md), eight workers carried 3.2 times one worker's small packets and 4 times its TCP, and a packet in `baseline`
still took 32 us through both switches. *Idle* figures are three alternating runs on 32 idle vCPUs. *Loaded* ones are from 6 cores of a machine with a load average of 60 to 160.

## Where the time goes

| Load | Kernel | Largest parts of user space |
| --- | --- | --- |
| small packets to 16 peers, one saturated worker | 42% | lookups 15%, cipher 13%, the send queue and its copy 10% |
| one TCP stream, one worker | wake-ups 14%, copies 14%, page allocation 10% | cipher 10%, checksums 2.5% |
| a quarter of `baseline` on 33 hosts | about half | lookups 8%, classifier 6%, prefetching 4.5%; nothing else over 2% |

The profiles are flat, so no one change in user space is worth more than a tenth. What remains is the number of messages, of wake-ups, and of workers in use.

## Eight flow classes

A tenant had four tunnel queues, and four times one worker's 5.6 Gbit/s is the 22 that eight pairs reached. Eight classes by flow would halve every GSO message again.

| A `udp_address` port's class follows | Assessment |
| --- | --- |
| the flow | One worker reads the port anyway, so this only divides its batches. Kept for devices, which have several queues. |
| its `udp_address` | The largest messages. But a migration changes the address, so older packets in the receiver's other queue would be overtaken, and `SenderOrder` drops those. |
| the destination port | A receiving worker would lock only two shards, but a busy server would have one worker. |
| its port number | Chosen. It survives migrations. It changes only if a port with live connections turns from a `udp_address` into a device. |

The first hash of the number multiplied by the golden ratio twice. That square is close to 7/8, so it was nearly the number modulo 8: every eighth port had one class, which happens to
be how the benchmark assigns its addresses. It would have shown a gain that no user gets.

| Idle, 8 workers | 48d16ea9 | 4e77710d |
| --- | --- | --- |
| 16 streams between 8 pairs, Gbit/s | 21.2, 22.1, 19.0 | 28.0, 26.2, 29.1 |
| HTTP with 64 clients, thousands/s | 130, 153, 143 | **97, 102, 103** |
| small packets to 3 peers, Mpps | 9.0, 9.0, 9.0 | 9.3, 7.9, 9.4 |
| 512 peers, Mpps with p99 under 1 ms | 0.99, 0.67, 0.99 | 0.99, 0.40, 0.99 |
| 512 peers at 1 Mpps, p50 in us | 131, 82, 98 | 139, 148, 78 |

That commit also sends a socket's messages in one call, and gives each worker its own VM-link socket. Neither shows in these rows, and neither was timed alone.

## A busy home reader

The loss on HTTP was not expected. A device's queues share one reader until one has 16 packets waiting, and 64 requests over eight queues never do. That reader had had no tunnel queue, and now
it had one, and twice the messages to send. A reader that is 60% busy therefore gives up one queue every 10 ms. The queue stays away while it has 2,500 packets a second, at which its new reader polls.

## Batches at high rates

At the peak to 3 peers no packet was lost, and the p99 was often under 2 ms, so the next step probably failed in the load generator. It pays for each message, as a hypervisor does. A polling worker forwards each message at
once and divides it among its destinations, and the next switch divides each part again. From 400,000 packets a second a worker now reads once per 0.3 ms. Devices are exempt.

Both changes were timed together, idle, in a later series than the first column. HTTP uses only the first, and small packets only the second.

| 8 workers | 4e77710d | 8bf57706 | Kernel VXLAN |
| --- | --- | --- | --- |
| HTTP with 64 clients, thousands/s | 97, 102, 103 | 218, 232, 230 | 160, 167, 160 |
| small packets to 3 peers, Mpps | 9.3, 7.9, 9.4 | 11.2, 8.3, 11.2 | |
| 16 streams between 8 pairs, Gbit/s | 28.0, 26.2, 29.1 | 26.0, 24.8, 29.1 | 96, 101, 106 |
| Redis with 50 clients, thousands/s | | 79, 85, 86 | |

Redis did not fall to the 41 of [a queue for each worker](tun-ports.md). The gain on small packets is within the noise in one run of three, and the generator's limit remains a guess.
That series' runs to 512 peers beside Open vSwitch exceeded their 60 s limit, and left no figures.

## The price for one worker

A single worker also divides its batches into eight classes, and gains nothing by it. At 0.7 Mpps to 3 peers it took 0.99, 0.96 and 1.00 cores, against 0.77, 0.97 and 0.76
with four classes (loaded; other commits lie between the builds). 0.3.0 used one source port there. Doing so again would change a flow's queue whenever the worker count or the host changes, so the
receiver must first keep a flow in order across its queues. That would also allow a class for each `udp_address`. It is not built.

## A packet in `baseline`

A switch there wakes 460 times a second and makes about 1,000 `sendmmsg` and 900 `recvmmsg` calls, for some 1,400 packets each way. With [the costs measured before](wake-ups.md#the-floor), 20 us for a wake-up and 13 for
a message of 1.6 packets, a packet through both switches costs 21 us with no work in user space. That is an estimate from a loaded machine, but it leaves no way to 16 us at this coalescing interval.

Two clusters ran at once on the same cores, loaded. The cells are their switches' cores in three runs.

| Change | Without | With | |
| --- | --- | --- | --- |
| coalesce with `clock_nanosleep`, not `timerfd_settime` and `poll` | 1.643, 1.604, 1.558 | 1.602, 1.602, 1.528 | -1.5% |
| prefetch a batch's keys and replay windows | 1.636, 1.640, 1.677 | 1.623, 1.604, 1.665 | -1.2% |

The profile had promised 5% and 2%. Most of a function's share is the first miss after a wake-up, which moves to the next function. A longer interval would save a quarter, but adds its length to each hop and to
each edit, so it stays the operator's choice.

## Not kept, or not built

| Option | Why |
| --- | --- |
| Limit a device's bursts to 44 segments, so that each is one GSO message | Messages grew from 31 to 43 packets. The sender took 1,087 ns a packet without it and 1,110 with it, the receiver 1,059 and 1,015 (means of five loaded runs that differ by 25%). |
| AES-GCM on several small packets at once | libipsec-mb 1.3 has no such function. The cipher is 13% of a small packet, and writing it by hand is what [the library replaced](tunnel-encryption.md). So one worker stays slower than 0.3.0's, which did not encrypt. |
| Connected sockets | Route lookups are about 6% with 512 peers, but each message would need its own system call. |
| AF_XDP | [Measured before](af-xdp.md): it puts all tenants in one ring. |
| Several workers for one `udp_address` | The kernel steers a GSO message whole, so it needs a hand-off between workers, [which was no faster](worker-independence.md#owned-or-locked-shards). A hypervisor can use an address for each VM. |
