# Fan-out on a real network

## Problem

On the whole fleet a relay's fan-out took 0.2 ms on average, yet wide edits took up to 564 ms.
[relay-fan-out.md](relay-fan-out.md) had measured only loopback, which has no delay, loss or rate limit. A wide edit waits
for the slowest of hundreds of TCP connections, so whatever rarely happens to one connection often happens to the edit.

The kernel at hand had no netem, so `fan_out_bench` got a path of its own (`src/relay/testing/emulated_network.h`): a round
trip of 2.4 ms, and 30 us for each packet in each direction, which is 400 Mbit/s. Its default edit mix is now that of the
fleet workloads. Figures are in ms, from `Replicator::Append` until the last of one relay's 400 switches has an edit that
touches 100 hosts or more. A run has about 250 such edits, so its p99 is nearly its maximum, and is noisy.

## Roofline

| Stage | Loopback | Emulated network |
| --- | --- | --- |
| controller to relay, and relay to switch | 0.1 | 2.4 |
| 140 messages for an edit of 700 hosts | 0.5 (15 us each, four threads) | 4.2 (30 us each, one interface) |
| floor for the widest edit | 0.6 | 6.6 |
| floor for an edit of 200 hosts | 0.25 | 3.6 |
| measured p50, over all wide edits | 2.4, 2.1, 3.4 | 6.9, 7.5, 8.6 |
| measured p99 | 15, 10, 22 | 12, 16, 35 |

The measured times include the four threads that play all 400 switches, and on the emulated network a fifth that carries
every packet. Without loss the network case is within about twice its floor, and the larger term is messages per relay.
More relays divide that; nothing inside one does. The large gaps were in the two cases below.

## 1. A lost segment

An update is one segment with nothing behind it, so no later acknowledgement reveals its loss. It waits for the
retransmission timer, at least 200 ms, or for the link's next message. Linux 6.15 has `TCP_RTO_MIN_US` for each socket, and
`tcp_delack_max` keeps delayed acknowledgements below it, so one option at both ends is enough. With 0.05% loss, three runs
of each, side by side on an otherwise idle machine:

| Version | p99 | max | p99 without loss |
| --- | --- | --- | --- |
| 200 ms | 97, 142, 90 | 136, 186, 101 | 13, 15, 35 |
| **12 ms** | 45, 23, 36 | 52, 31, 42 | 12, 16, 35 |
| 12 ms, and CUBIC instead of the machine's BBR | 53, 48, 68 | 54, 143, 85 | 13, 14, 28 |

The kernel accepts 8 ms here. We chose 12 because a burst queues for about that long, and a shorter timer would resend its
tail. The value was not swept.

We had suspected BBR's pacing and its window of four packets; CUBIC was no better. Nagle's algorithm was already off. Slow
start after idle leaves a window of ten segments, which holds any ordinary update.

## 2. Snapshots ahead of edits

Each starting switch had a window of four 64 KiB fragments. That protects its own link, but 40 switches put 10 MB into the
queue that all links share. Now all links also share one window of six fragments. A fragment stops counting after 15 ms, so
stalled or distant switches cannot stop the others. Alternating runs on a shared machine:

| | A window for each link | And a shared one |
| --- | --- | --- |
| p99 while 40 switches start with no policy | 65, 55, 55 | **20, 19, 25** |
| time until those 40 have their policy, s | 0.71, 0.73, 0.73 | 0.75, 0.73, 0.91 |
| cold start of 400 switches on the emulated network, s | 5.5, 5.8, 5.3 | 6.6, 6.6, 6.6 |
| cold start of 400 on loopback, s | 1.2, 1.0, 1.2 | 1.8, 1.8, 2.9 |
| p99 on loopback while 400 more start | 5, 7, 28, 38, 9, 20 | 10, 22, 30, 32, 14, 14 |

The cost is about a second on a cold start, whose target is 30 s. On loopback there is no queue, and so no gain.

## What did not help

A relay uses 0.26 cores at 300 edits/s, of which 0.11 is its 2,000 renewals a second (55 us each), and 1.3 to 1.5 cores at
10,000 edits/s. The profile of its main thread is flat: 30% in `sendto`, 16% in OpenSSL, 13% in libc, and no function of ours
above 2%. That suggests cache misses after each sleep rather than any one piece of work.

| Attempt | Result | Kept |
| --- | --- | --- |
| hold grants for 5 or 20 ms, to send them together or on an update | renewals alone: 0.11 to 0.14 cores, against 0.10 to 0.11; with edits 0.27 to 0.30, against 0.26 to 0.28 | no |
| write after every 32 links instead of 160, so that the interface starts sooner | p50 0.2 to 0.9 ms lower on the network, and 0.8 ms higher on loopback | no |
| keep OpenSSL's record buffers; turn off glibc's fast bins | 0.25 to 0.28 cores, against 0.27 to 0.28 | no |
| one sending thread instead of four | the same CPU time; p50 on loopback 4.4 and 5.2, against 2.3 and 2.6 | no |

Renewing every 300 ms would save about 0.04 cores a relay. It would also take that time from the margin for two failovers
within one lease, so it was not tried. Kernel TLS was not available.
