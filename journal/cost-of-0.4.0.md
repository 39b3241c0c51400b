# What each change of 0.4.0 costs

Each comparison alternates 0.3.0 (7e6f8972) and the named commit three times on an otherwise idle machine with 32 vCPUs (AMD EPYC). Cells list every run.

## The encrypted tunnel (ba6d723d)

`epochwall bench --workload bench/workloads/baseline.json`. All six runs pass.

| | 0.3.0 | ba6d723d |
| --- | --- | --- |
| p99 on 100+ hosts, ms | 19.1, 23.0, 35.0 | 20.8, 21.1, 38.2 |
| switches' cores | 8.3, 8.7, 9.7 | 8.5, 8.8, 10.0 |

The switches' summed resident memory rose from 4,184 to 4,510 MiB, mostly libipsec-mb's shared pages, which each process counts.

## Encryption and pins together (c762bd4c)

`bench/datapath/run.py --suites small tcp --systems epochwall --workers 1 8 --repetitions 1`. 0.3.0 authenticates only the header.

| | 0.3.0 | c762bd4c |
| --- | --- | --- |
| small packets, 1 worker, Mpps | 3.96, 3.79, 2.92 | 2.80, 2.65, 3.05 |
| small packets, 8 workers | 12.8, 13.3, 12.7 | 10.3, 9.3, 9.0 |
| one TCP stream, 1 worker, Gbit/s | 4.8, 5.1, 5.6 | 3.2, 3.2, 3.1 |
| 16 streams between 8 pairs, 1 worker | 5.4, 6.2, 4.7 | 4.1, 3.7, 4.3 |
| 16 streams between 8 pairs, 8 workers | 10.2, 13.4, 11.9 | 10.5, 9.2, 9.1 |

A small packet takes about 90 ns longer with one worker, of which the cipher's own benchmark explains 66. The two changes were not timed apart.

## Independent workers (86308b92), the staged path (fda0cd2a), and moving queues (147a999f)

The same command. Each commit had its own three runs of 0.3.0, which follow it in brackets.

| | 86308b92 | fda0cd2a | 147a999f |
| --- | --- | --- | --- |
| small packets, 1 worker, Mpps | 1.9, 2.9, 2.9 (4.0, 3.4, 4.0) | 1.9, 3.1, 2.8 (3.9, 4.0, 3.2) | |
| small packets, 8 workers | 5.2, 5.4, 5.2 (15.8, 11.7, 13.3) | 5.4, 5.1, 5.3 (13.9, 13.3, 14.5) | 9.0, 9.9, 10.7 (14.5, 13.3, 12.8) |
| one TCP stream, 1 worker, Gbit/s | 4.5, 5.2, 4.3 (4.9, 5.2, 5.3) | 5.6, 5.7, 4.8 (6.7, 6.3, 5.8) | |
| 16 streams between 8 pairs, 8 workers | 21.9, 21.1, 20.1 (10.8, 12.2, 12.9) | 19.7, 20.6, 21.8 (14.4, 13.9, 12.2) | 22.7, 23.8, 24.0 (11.9, 10.5, 14.7) |
| `baseline`, p99 on 100+ hosts, ms | 27.3, 19.4, 16.2 (20.2, 38.2, 22.5) | | |

Sockets for each worker doubled parallel TCP, and halved small packets, because queues that are assigned in advance load the workers unevenly. Moving queues
between workers undid that. Whole TCP bursts and in-place decryption show no gain beyond the noise here. `baseline` was not repeated after 86308b92.

At 147a999f, small packets reached 10.3, 9.0 and 9.8 Mpps within a network, and 8.5, 9.8 and 9.0 across a router.

## Routed packets, and 512 peers beside Open vSwitch (05e66285)

8 workers or PMD threads, each system on 8.0 to 8.2 cores at 1 Mpps. Both have the same cheap peers.

| | Epochwall | Open vSwitch |
| --- | --- | --- |
| small packets within a network; across a router, Mpps | 10.9, 11.2, 11.1; 10.8, 10.9, 11.9 | |
| 512 peers, peak Mpps with p99 under 1 ms | 0.99, 0.99, 0.95 | 1.34, 1.53, 1.59 |
| at 1 Mpps, p50 / p99 us | 131 / 590, 139 / 1,376, 139 / 786 | 47 / 262, 45 / 180, 39 / 148 |
| at 0.1 Mpps | 29 / 393, 29 / 1,114, 26 / 221 | 18 / 148, 18 / 311, 17 / 102 |

## Restarts, latency and memory (20f90412)

These are from three cores of a shared machine, with one worker. The cells of `--suites restart` are the median of three longest delays in ms, for 50,000, 250,000 and 2M entries.

| | Load average | Planned | Killed | Wiped |
| --- | --- | --- | --- | --- |
| eb7988e5 | 70 to 100 | 20, 16, 30 | 52, 55, 193 | 71, 80, 143 |
| 20f90412 | 35 to 40 | 16, 13, 21 | 46, 59, 176 | 52, 57, 122 |
| 20f90412 | 40 to 180 | 20, 28, 19 | 52, 67, 168 | 80, 84, 117 |
| 0.3.0, right after it | 40 to 180 | 15, 12, 14 | 33, 65, 151 | 67, 71, 117 |

No planned restart lost a packet, and each row's 18 other restarts lost 3 to 16 in all. A planned restart may take some milliseconds longer than with 0.3.0, but the load changed too much to say.

One-way latency had a p50 of 156 to 172 us at 1,000 packets/s and 279 to 295 us at 100,000. An idle switch took 0.21 to 0.24% of a core and 31 MB, and a copy of an entry 108 bytes.
In one run of the 24 floods at a load average of 70 to 180, the neighbour lost nothing, with a p50 of 0.4 to 14 ms and a p99 of 4.7 to 36 ms.

## `baseline` before the release (0eb4735c)

Each version ran its own benchmark on the same workload file, 279,400 packets/s. The vCPUs together waited at most 6 s in a run. All nine runs passed without a loss.

| | 2a33c10 | 0.3.0 | 0eb4735c |
| --- | --- | --- | --- |
| 100+ hosts, p50 / p99 / max ms | 19.2 / 37.3 / 40.8, 16.3 / 30.9 / 33.5, 15.7 / 29.3 / 29.8 | 11.4 / 22.5 / 29.6, 10.0 / 18.9 / 20.4, 9.8 / 21.7 / 21.9 | 7.8 / 15.1 / 16.0, 8.2 / 14.9 / 15.2, 9.1 / 16.7 / 20.1 |
| the revocation, ms | 29.4, 20.7, 13.5 | 22.5, 11.7, 18.3 | 12.1, 7.5, 10.8 |
| acknowledgement, p50 / p99 ms | 9.2 / 30.8, 7.5 / 27.2, 7.2 / 23.6 | 5.8 / 15.5, 5.4 / 12.7, 5.7 / 15.3 | 5.4 / 13.1, 5.5 / 12.1, 5.9 / 14.1 |
| longest delay of a packet, ms | 26, 17, 18 | 13, 14, 16 | 11, 11, 13 |
| switches' cores | 11.5, 10.9, 10.7 | 8.2, 7.9, 8.4 | 8.7, 8.8, 9.2 |
| their summed resident memory, MiB | 3,711, 3,693, 3,703 | 4,176, 4,199, 4,182 | 4,799, 4,797, 4,798 |

So enforcement's p99 fell by about 30% since 0.3.0, for 8% more CPU time in the switches.

With a pause of 2 s before the search, so that no port is new, one worker's peak of small packets was 2.7, 2.5 and 1.8 Mpps. [Without it](packet-costs.md) it was 2.7, 1.9 and 1.9, so new ports do not explain the low runs.
