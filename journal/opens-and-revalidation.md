# The cost of opens and of revalidation

**Problem.** With 8 workers, 0.2.0 opened 1.3M connections a second with a p99 of 130 ms, and an edit that made 1M entries stale raised the p99.9 by up to 2.2x.
The targets are 1.5M a second with a p99 under 5 ms, and 1.5x.

The figures are from three cores of a shared virtual machine, mostly from `pipeline_bench`. The last section has runs with 8 workers.

## The bound

A handshake is three packets through two switches, and eight rows: one at each end, and three replicas of each. Each row costs a miss in an index, and 85 bytes of new pages.
The cipher takes about 0.2 us, the eight misses about 0.8 us unless they overlap, and the kernel's pages 0.8 us. In memory, the first switch takes 1.7 us, and all four about 5 us with the benchmark's own packet building.
At 1.5M a second, 8 workers have 5.3 us for each handshake. So the mean does not explain a p99 of 130 ms, and I looked for stalls first.

## Opens

| Change | Gain by itself | Kept |
| --- | --- | --- |
| The benchmark held a lease for epoch 0, so every delivery was recorded as after a migration. | 0.32 to 0.55M a second, one run each. It is no gain of the product. Real ports pay this for their first 1.8 s, which the socket benchmark now waits out. | yes |
| No huge pages for the index | The longest call fell from 21, 30 and 18 ms to 1.7, 2.6 and 1.6. With 2M connections, forwarding fell from 6.8, 6.1 and 6.9 Mpps to 5.9, 5.6 and 6.6. | no |
| Another thread faults each huge page in, and the heap serves until it is ready | The longest call is 1.3 to 2.1 ms, and once 4.2. A large index keeps one spare page of 2 MiB. | yes |
| Another thread allocates and maps the segment's next 1 to 4 MiB | In a test program, a page of 8 KiB cost 9 to 10 us, or 0.1 us for each row. With sockets, that was a tenth of the switches' profile. The next table has its gain. | yes |
| Allocating 64 or 256 KiB at once on the worker | 6 to 8 us for each page, in stalls of 50 to 230 us under the lock that all workers share. | no |
| Prefetching the next free row, and the rows of a push | From 0.58, 0.53 and 0.51M a second to 0.61, 0.58 and 0.63. The two were not timed apart. | yes |
| The verdict cache below, for opens too | A lookup took about 100 ns, more than classifying with a small policy. | no |

In the test program, the fault of one huge page took 6 ms at the median and up to 70. My guess is that the hypervisor takes free huge pages back, and must supply them again.
A machine without one would be faster, but may compact memory in the same fault.

The rest of the profile is flat. The largest item, 5%, is the first load from the index. A push is still encoded once for each of three holders.

With sockets, one worker, four switches on two cores and 100,000 handshakes a second, in alternating runs that lost nothing:

| | 0.3.0 | Without the segment's thread | With it |
| --- | --- | --- | --- |
| the first switch's forwarding thread, us for each handshake | 3.9, 3.8, 3.7 | 5.4, 4.5, 4.8 | 5.4, 4.5, 4.4 |
| each peer's | 2.5, 2.4, 2.3 | 2.6, 2.2, 2.4 | 2.3, 2.2, 2.1 |
| p50, ms | 1.7, 1.8, 1.8 | 4.1, 5.8, 8.1 | 3.1, 12.6, 8.1 |
| p99, ms | 168, 159, 126 | 80, 80, 143 | 33, 193, 92 |

The segment's thread moves up to 0.3 us off a forwarding thread, and saves no CPU time in total. The latencies include waiting for a core, so they say little about either target, but the median is clearly worse than 0.3.0's, and I did not trace why.
The first switch takes 16 to 39% more than 0.3.0. That is the cost of pins, encryption and the new I/O together; the cipher's own benchmark explains about 0.2 us. Pins were not timed apart.

## Revalidation

With sockets, 1,000 rules and 50,000 prefixes, a revalidation took about 250 ns, of which 210 were classification. A packet takes about 330 ns at the peak, so just after an edit 70% of the peak is an overload.
Connections that differ only in their source port have one verdict, so each shard now caches the verdicts of its current epoch.

| In memory, ns for each revalidation | 4,800 distinct verdicts | Nearly all distinct |
| --- | --- | --- |
| no cache | 155, 137, 128 | 172, 164, 153 |
| 8,192 rows, an earlier pair of runs (191 and 163, or 177 and 181, without it) | 155, 156 | 340, 198 |
| **16,384 rows, prefetched with the batch** | 83, 82, 80 | 167, 166, 145 |

I had expected the cache alone to gain. But packets evict its rows from the core's caches, and 60% of the function's time was that one load. The hash was replaced after these runs, because its test found it weak for small numbers.
With the new one, runs without a control gave 91, 95 and 90 ns, and 186, 170 and 238 for distinct verdicts, so the cache may cost those a tenth.

## Revalidation with 8 workers

`run.py --suites storm --workers 8` at eb7988e5, on 32 idle vCPUs. A first run lost 30% of its CPU time to the hypervisor, and reached my limit of 60 s before its first figure. No run lost a packet.

| Traffic | Offered, Mpps | Revalidations | p99.9 before / after the edit, ms |
| --- | --- | --- | --- |
| Zipf, 70% of the peak | 7.7, 7.3 | 702,000 | 8.4 / 7.6, 2.0 / 2.9 |
| uniform, 70% of the peak | 7.5, 5.5 | 985,000 | 2.0 / 2.8, 8.9 / 3.0 |
| light, an edit of one prefix | 0.05 | 31,000 | 2.6 / 3.1, 1.4 / 4.1 |
| light, an edit of 30,000 | 0.05 | 53,000 | 2.0 / 5.2, 1.4 / 5.8 |

A third run, at 0eb4735c, gave 2.8 / 3.8 ms at 8.2 Mpps, 3.3 / 4.5 at 6.9, 1.5 / 4.5 and 3.1 / 7.1, in the order of the rows.

At 70% of the peak the worst ratio is 1.47. The two values of 8 ms precede their edits, so the machine's own stalls are larger than an edit's effect, and those two ratios say little.
