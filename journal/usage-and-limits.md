# Usage and limits

Nothing counted bytes, a restart erased the rule hits, and one VM could take a host's whole uplink. The limits had to hold with several workers
and TCP bursts, without making a worker wait for another, and ports without a limit should pay almost nothing.

## Where the buckets are

Any worker may read a port's packets, because a device has several queues and the tunnel eight sockets for each tenant.

| Option | Verdict |
| --- | --- |
| A bucket for each worker, with 1/N of the rate | one flow has one reader, so it would get 1/N of its limit |
| One atomic bucket, from which workers borrow batches | a shared cache line, and an error of up to a batch for each worker |
| **One bucket in the port, under its shard's lock** | chosen: the worker holds that lock already for the connection lookup |

Only the last was built. It is exact: in virtual time, 250 packets through three workers against a burst of 10 and 20 ms of one a millisecond deliver 30.
A token is a millionth of a bit or packet, so a rate in thousands a second adds whole tokens each nanosecond. The usual form, a time at which the bucket is
full again, would round the 5 ns that a small packet takes at 100 Gbit/s.

The bucket keeps its tokens, not its deficit. With a deficit that is clamped to a new, smaller burst, a project could refill an imposed limit by switching its port between two policies.

## Dropping, not queueing

A queue would be kinder to TCP. But a queued packet needs its verdict again when it leaves, and a place in the handover. With Neutron's default burst of 0.8 s, TCP reaches the limit anyway.
With a burst of 10 ms it loses about a tenth ([figures](../docs/performance.md#usage-and-limits)). Round trips longer than a local cluster's were not measured.

- **Egress is metered before the verdict**, so that a limit also bounds opens and denied packets. Two kinds of packet are held as frames after that point, and would count twice.
  Their header now marks them. The first test of this passed without the mark, because an echo reply is never held there.
- **Ingress is metered after it**, or anyone could use up a port's limit with denied packets. So an ingress limit does not protect the underlay.
- **A TCP burst** that fits is metered whole, with each segment's headers. One that does not is split, and its first segments pass. Dropping it whole would starve a port whose burst is
  below 64 KB, and passing it on credit would exceed the burst.
- **A pause counts against the limit.** After a pause of 3 s, a port that sent at half of its rate lost 970 of 3,200 packets, because its backlog is metered when it is read. Metering by arrival time
  would need a kernel timestamp for each packet, and would hand the receiver more than the burst at once.

## Where the counts are

| Option | Verdict |
| --- | --- |
| In the handover's message | a kill loses them, and the message grows while packets wait |
| A file in `state_dir`, written periodically | survives a reboot, but a kill loses the last period, and the counts would go backwards |
| **In the table's shared memory** | chosen: no copy and no writer, and a kill loses nothing |

A port has one record of two cache lines, which only its shard writes. Rule hits have a record for each rule and shard, in pages that belong to one shard.
Only sums are reported, so a successor with another number of workers deals the pages out in any order. It indexes them while packets wait:

| Rule-hit records | 0 | 10,000 | 349,000, the limit |
| --- | --- | --- | --- |
| a datapath's start, ms (`AttachRuleHits`, shared machine) | 0.4 | 0.9 | 22 |

A reboot loses the counts. The API reports each host's `counting_since_unix_ns`, so that a collector can tell.

## Cost

`pipeline_bench` with 50,000 connections and 64-byte packets, on the shared machine. The first build has the metering compiled out.

Runs in turn were useless: one build ranged from 3.1 to 3.9 Mpps, and suggested a cost of up to 18%. Running all three **at the same time on one core**, each timed by its own CPU clock, gives them the same neighbours:

| Mpps | Runs |
| --- | --- |
| no metering | 3.197, 3.204, 3.951, 3.829, 3.205, 3.217 |
| counting | 3.175, 3.167, 3.912, 3.793, 3.180, 3.182 |
| counting and all four limits | 3.049, 3.034, 3.758, 3.684, 3.083, 3.088 |

So counting takes 2 to 4 ns a packet, which is two additions in one more cache line. Limits take another 8 to 14 ns.

At first each limited packet left a drop sample, whose sequence number all workers share. One busy port also displaced its project's other samples. With one sample a second
for each port, `ForwardOnWorkers/8/40/0/2` on three shared cores dropped 13.2, 5.9, 7.4 Mpps instead of 7.6, 5.0, 5.1.

## A wrong measurement

TCP first seemed to settle at 96.5% of every limit. That is 1,348 / 1,400: the receiver's kernel counts merged segments as one packet with one header, also in `InNoECTPkts`, which was expected to count segments.
