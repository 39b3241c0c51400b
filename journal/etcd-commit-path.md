# The etcd write on an edit's path

## The problem

An edit cannot reach a switch before etcd has it, so the commit is the largest stage of the headline latency, and etcd is
the largest consumer of the control plane's CPU budget of 3 cores. The floor is one commit: 3.5 ms on one machine through
gRPC with mutual TLS. All figures are for 300 edits/s with Poisson arrivals on a shared 32-core machine.

## Pipelining

With one write outstanding, an edit first waits for the previous commit. A probe with no controller, at load average 4,
suggested that this matters little:

| Writes outstanding | Edit p50 | Edit p99 | etcd cores |
| --- | --- | --- | --- |
| 1 | 4.8, 5.2, 6.3 ms | 8.4, 9.0, 11.0 ms | 2.0, 2.0, 2.2 |
| 2 | 4.0, 4.8, 4.7 ms | 7.4, 9.6, 10.4 ms | 2.2, 2.4, 2.5 |

So the first version had none. That was the wrong machine to decide on. Across machines 2.4 ms apart a commit took 8.9 ms,
and the wait before it averaged 5.6 ms. There the commit is mostly round trips, which overlap freely.

Now up to four writes are outstanding, each expecting the previous one's head. etcd runs every call on its own goroutine,
so a write sometimes overtakes its predecessor, fails its comparison and is repeated. A gap of 2 ms keeps that to 0.6% of
the writes at load average 30, and 3 to 4% on a saturated machine. `bench/control_plane.py latency`, alternating, at load
average 40 to 50:

| Writes outstanding | Mean wait | Mean write | Acknowledgement p50 | p99 | etcd cores |
| --- | --- | --- | --- | --- | --- |
| 1 | 3.6, 3.5, 3.4 ms | 5.8, 5.7, 5.7 ms | 12.4, 12.1, 11.5 ms | 27, 27, 26 ms | 1.0 |
| 4 | 0.8, 0.7, 1.0 ms | 7.8, 7.1, 9.8 ms | 11.3, 10.2, 13.4 ms | 34, 29, 36 ms | 1.2 |

On one saturated machine the wait only moves into the write, and p99 is worse. Pipelining stays because deployments have
a network between the members and cores to spare. `LogOptions::max_outstanding_writes = 1` gives the serial design.

**Failed:** widening the gap by 0.5 ms after each overtaking, with slow decay. Repeated writes fell from 42-68 to 14-19 in
10 s, but the mean wait doubled and p99 did not improve (44, 38, 36, 56 ms against 42, 32, 36, 40 ms). Removed.

Two more round trips were removed without a measurement on one machine, where they cost nothing: etcd's leadership follows
the active controller's machine, and a forwarded response names the active controller.

## etcd's CPU time

Three members spent 2.2 cores on 200 writes/s, 11 ms a write. A profile showed 56% of it in the kernel, mostly in context
switches: futex wake-ups and the Go monitor thread's short sleeps. `fdatasync` was under a tenth. Two runs each, one write
outstanding:

| Setting | etcd cores | Note |
| --- | --- | --- |
| default (32 threads) | 2.17, 2.02 | |
| `GOMAXPROCS=4` | 2.11, 2.06 | |
| `GOMAXPROCS=2` | 1.79, 1.85 | |
| `GOMAXPROCS=1` | 1.49, 1.50 | p99 at 10,000 edits/s 19-24 ms, against 16-18 with 2 |
| 2, and `GOGC=400` | 1.87, 1.78 | no gain |
| 2, and `--backend-batch-interval=500ms` | 1.85, 1.73 | no gain per write |
| 2, and 0.5 ms of timer slack | 1.45, 1.55 | kept |
| 2, and 2 ms of timer slack | 1.36, 1.37 | write p50 up to 0.7 ms worse |

With pipelining, two threads turned out too few. In three alternating pairs on a saturated machine, six threads gave p99 37,
38 and 34 ms against 38, 55 and 44 ms, for 0.1 core more. The limit is now six.

## The client

gRPC has no option for the source address, and a channel made from a connected socket cannot use TLS. The socket mutator
hook works, at the price of declaring one internal structure. A call costs about 1 ms of CPU, mostly thread wake-ups.
