# Bounding the delay under overload

A switch with a tenth of a core and twice the packets that it could carry delivered 38% of them, with a p99 of 23 s. Its 32 MB buffers were
full, and must stay that deep, because they are what makes a restart or a pause lossless.

## Telling an overload from a backlog

| Signal | Assessment |
| --- | --- |
| The delay stays above a target for 100 ms, as in CoDel | Discards the backlog of every restart. |
| The socket's bytes grow | UDP releases memory a quarter of the buffer at a time, so they grow while a burst drains. |
| The delay grows, by the reader's clock | It also grows during all of a burst's drain. |
| The delay grows, by the packets' arrival times | Chosen. A pause or a burst is one step, and an overload keeps rising. Six windows of 200 ms near the maximum are needed. |
| The queue keeps overflowing | Also chosen, once the initial backlog has been read. It loses packets anyway, so three windows of 50 ms suffice. |

The first is slow on purpose: a revalidation or a restore may slow a switch for a moment, and must not cost an allowed packet. So the first
one or two seconds of an overload still have long delays. Kernel timestamps are enabled only during a backlog of over 10 ms.

A first version required six consecutive windows of growth and 250 ms. The second switch on a flood's path gets almost exactly its capacity, so
its delay wandered around 100 ms undetected.

## What to drop

A queue of one tenant shrinks its buffer until the least delay is about 10 ms, so the kernel drops at no cost to the reader. Discarding in user space
costs most of what forwarding a single datagram does, and at ten times the capacity would leave nothing. A shared queue has no other means. It discards
stale packets of the tenants above their max-min share, by their demand in arrival time. Dropping from the most served tenant was considered, but its
counts decay while a long backlog is discarded, until light tenants reach them.

## Measurements

Four cores of a loaded machine; single runs unless stated. For the first table a switch was stopped for 18 ms at a time, and offered about twice
its capacity for 12 s. The capacity is what it delivered before. The latency is that after the first 3 s.

| Queue | Version | Delivered, thousands/s | p50 / p99, ms | Light tenant's loss |
| --- | --- | --- | --- | --- |
| own, without GSO | before | 66, 68 | 514 / 718, 498 / 807 | |
| | first | **18, 14** | 19 / 49, 19 / 53 | |
| | the limit outlasts an empty queue | **16** | 37 / 78 | |
| | discards do not export the sockets | 93† | 21 / 241† | |
| shared, mixed in GSO messages | before | 382, 365, 332 | 391 / 497, 400 / 485, 407 / 529 | 0 |
| | first | **275, 257** | 41 / 71, 39 / 61 | 0 |
| | tenants are looked up once for each run of datagrams | 369 | 37 / 52 | 0 |
| | discards do not export the sockets | 559† | 29 / 73† | 0 |

† The machine was less loaded, so the capacity was higher and the overload only 1.4 times. That p99 of 241 ms was not traced.

The wrong guess for the collapse was the buffer's control loop. The cause was that each reported drop made the switch send all of its sockets to the keeper.

`overload.json`, shortened to 19 s with one flooding VM and one restart, before the last two of those changes:

| Targets: least delay, discard | Offered and delivered, % of the capacity | p50 / p99, ms | Neighbours' loss |
| --- | --- | --- | --- |
| 20 ms, 50 ms | 198 and 101; 200 and 107; 173 and 89 | 48 / 158; 47 / 141; 48 / 140 | 0, where judged |
| 10 ms, 30 ms | 197 and 98; 200 and 102 with 50 edits/s | 29 / 136; 27 / 94 | 0 |

There both switches were saturated, and the p99 includes the onset and its repetition after the restart.

The whole workload passed one of three runs on 32 idle cores. The other two met the limits of rate, latency and loss, but failed because the generator
offered 14.1 and 14.3 Mpps of the required 14.3 and 14.6. Each flooding VM has its own worker there, and a generator thread was barely twice as fast.
It serialized every packet, although a batch's are equal. Copying the first raised a thread's rate from 6.6 and 7.7 Mpps to 12.5 and 12.2 on a loaded machine, where each needs 4.9.
The whole workload then passed three runs of three on 32 cores, at 1db331f4:

| Capacity, offered and delivered, Mpps | p50 / p99 / max, ms | Neighbours' loss; p99, ms |
| --- | --- | --- |
| 7.8, 15.7, 8.8 | 19 / 70 / 159 | 0; 4.1 |
| 8.9, 17.8, 9.3 | 17 / 66 / 145 | 0; 2.6 |
| 7.5, 15.0, 8.9 | 18 / 71 / 157 | 0; 2.8 |

Delivery exceeds the measured capacity, so that measurement is 5 to 18% too low, and the real overload was 1.7 to 1.9 times.

## What remains

- Tenants that share a `udp_address` count as one against other queues.
- A closed-loop sender that keeps over 30 ms of packets queued for seconds is treated as an overload.
- A TUN device's queue is bounded by its length instead.
