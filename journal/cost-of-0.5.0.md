# What 0.5.0 costs and gains

Each comparison alternates 0.4.0 (db2537ce) and 21fe123d three times, without a warm-up, on an otherwise idle machine with 32 vCPUs (AMD EPYC). Cells list every run, and times are ms.
The last section times the later fixes together, at 9a1450f2.

## `fleet-2000`

`epochwall bench --workload bench/workloads/fleet-2000.json`. All six runs passed, lost no packet outside faults, and had no lease lapse on other hosts. A run has 124 edits on 100+ hosts, so its p99 is its second slowest.

| | 0.4.0 | 21fe123d | Target |
| --- | --- | --- | --- |
| enforcement on 100+ hosts, p50 | 8.3, 8.4, 9.7 | 7.3, 7.4, 7.1 | |
| p99 | 35.5, 72.6, 62.2 | 21.3, 16.9, 15.3 | 25: met |
| maximum | 66.0, 75.6, 69.0 | 22.1, 20.3, 18.6 | |
| edits over 25 ms | 11, 20, 17 | 0, 0, 0 | |
| on the median host, p50 / p99 | 2.0 / 18, 1.9 / 24, 2.2 / 17 | 2.3 / 17, 2.4 / 7.2, 2.3 / 7.3 | |
| the floor, p50 / p99 / maximum | 0.2 / 11 / 45, 0.1 / 8.6 / 14, 0.2 / 12 / 19 | 0.2 / 8.7 / 11, 0.2 / 6.2 / 7.3, 0.2 / 9.4 / 9.4 | |
| the slowest of the six edits of a group on 720 hosts | 66, 73, 27 | 11, 20, 15 | |
| acknowledgement, p50 / p99 | 5.8 / 18, 5.8 / 19, 5.7 / 16 | 6.2 / 16, 5.9 / 15, 6.0 / 15 | |
| forwarding, p50 / p99 | 0.9 / 61, 1.2 / 74, 0.9 / 57 | 0.8 / 57, 0.7 / 53, 0.7 / 57 | |
| switches' cores | 17.2, 17.5, 17.1 | 16.5, 16.1, 16.2 | 12: **missed** |
| simulated hosts' cores | 3.8, 3.9, 3.9 | 3.9, 3.8, 3.9 | |
| relays' cores | 1.65, 1.72, 1.61 | 1.72, 1.71, 1.70 | |
| etcd's cores | 0.87, 0.87, 0.85 | 0.95, 0.91, 0.92 | |
| controllers' cores | 0.39, 0.40, 0.39 | 0.43, 0.41, 0.42 | |
| switches' resident sizes summed, GiB | 72.5, 72.2, 72.2 | 76.4, 76.3, 76.3 | 40: **missed** |
| the whole run with its set-up, s | 215, 208, 204 | 219, 219, 215 | |
| its CPU time, s | 4,277, 4,197, 4,090 | 4,415, 4,368, 4,294 | |
| the vCPUs' wait for their host, s | 3.6, 5.6, 3.0 | 4.2, 2.4, 2.9 | |

In both versions the simulated hosts had 30 GiB resident, the relays and the controllers 1.9 each, and etcd 0.6. The switches' 2 MiB more each are about what [their huge pages](switch-cost.md#huge-pages) cost.
A whole run takes 4% more CPU time although its load takes less, so the set-up or the final check became more costly. That was not traced.

**An earlier build missed the p99.** 39f50060 did not yet [judge frames again](edits-before-packets.md#between-a-verdict-and-its-send) or use huge pages. It had a comparison of its own, in which all six runs passed:

| | 0.4.0 | 39f50060 |
| --- | --- | --- |
| enforcement on 100+ hosts, p50 | 8.0, 10.6, 8.2 | 8.0, 7.5, 7.5 |
| p99 | 56.8, 93.5, 76.2 | 76.2, 85.9, 78.6 |
| forwarding, p99 | 57, 74, 61 | 74, 74, 61 |
| switches' cores | 16.9, 17.6, 17.2 | 17.3, 17.2, 16.9 |
| the vCPUs' wait for their host, s | 3, 47, 21 | 12, 18, 3 |

28 commits lie between the two builds, and none was timed alone at this size. The three runs that met the target all had a quiet hypervisor.

### The tail

Beside each run, a loop read `/proc/stat` and `/proc/loadavg` every 10 ms, on the clock of the report's `origin_ns`. The kernel counts idle time in ticks of 10 ms, so one edit's share is coarse.
The switches and the simulated hosts are confined to 24 of the cores.

| | 0.4.0 | 21fe123d |
| --- | --- | --- |
| idle share of those 24 cores over the load, % | 11, 10, 11 | 14, 15, 14 |
| of each run's eight slowest edits, those in which it was 0 | 8, 8, 8 | 5, 7, 6 |
| idle share of the other 8 cores over the load, % | 60, 59, 61 | 59, 60, 60 |
| the same during those edits | 39 to 68 | 12 to 65 |
| runnable threads over the load, median | 130, 164, 131 | 112, 96, 103 |
| the same, mean | 338, 379, 333 | 298, 274, 286 |
| the same during those edits, mean | 1,034 to 2,536 | 230 to 1,645 |

The three slowest edits of each run:

| Version | Run | Submitted at, s | Hosts | Kind | Acknowledged | Median host | 90% | Last host | Runnable threads, mean |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 0.4.0 | 1 | 25.00 | 720 | deny | 6 | 1 | 6 | 66 | 1,674 |
| | | 4.57 | 682 | deny | 7 | 0 | 6 | 35 | 1,705 |
| | | 40.88 | 682 | deny | 5 | 1 | 6 | 35 | 1,390 |
| | 2 | 31.67 | 682 | deny | 7 | 2 | 49 | 76 | 1,721 |
| | | 25.00 | 720 | deny | 4 | 0 | 5 | 73 | 1,714 |
| | | 40.88 | 682 | deny | 8 | 1 | 6 | 65 | 1,778 |
| | 3 | 56.07 | 195 | deny | 14 | 6 | 52 | 69 | 1,034 |
| | | 4.28 | 720 | deny | 4 | 1 | 5 | 62 | 1,573 |
| | | 22.92 | 682 | deny | 4 | 1 | 6 | 58 | 1,476 |
| 21fe123d | 1 | 25.25 | 175 | allow | 19 | 16 | 19 | 22 | 570 |
| | | 48.20 | 108 | deny | 22 | 18 | 20 | 21 | 230 |
| | | 40.88 | 682 | deny | 8 | 2 | 14 | 21 | 1,262 |
| | 2 | 29.00 | 720 | allow | 4 | 1 | 11 | 20 | 1,348 |
| | | 45.28 | 682 | allow | 4 | 0 | 9 | 17 | 1,279 |
| | | 30.39 | 108 | deny | 11 | 7 | 15 | 17 | 379 |
| | 3 | 10.46 | 121 | deny | 17 | 14 | 17 | 19 | 794 |
| | | 10.00 | 720 | deny | 7 | 3 | 9 | 15 | 1,092 |
| | | 35.99 | 720 | allow | 14 | 1 | 7 | 14 | 1,202 |

In both versions, an edit on 700 hosts and its probes saturate the 24 cores, with over 1,000 threads runnable. With 0.4.0, 20 of the 24 slowest edits had reached 90% of their hosts within 8 ms, and a few hosts sent an old packet
25 to 68 ms later. That fits a switch that loses its core between a verdict and its send. With 21fe123d the queues are nearly as long, but the last host is at most 9 ms behind the 90%.
The rest of its tail is partly the commit: 13 of its 24 slowest edits were acknowledged after 11 to 22 ms.

### The switches' cores: missed

They fell by 6%, where [the scaled-down workload](switch-cost.md#result) on another CPU had predicted 14%. The difference was not profiled. The tenants' packets alone need 7.7 cores, and most of the rest is
[wake-ups for renewals, pushes and timers](switch-cost.md#what-stands-in-the-way). The redesigns listed there would save about 12% together, which from 16.2 leaves over 14.

## What must not fall

Each run of this comparison ran the following three in turn. The vCPUs waited 1.2, 3.7 and 23.7 s for their host with 0.4.0, and 1.5, 1.3 and 14.6 s with 21fe123d.

### `baseline`

`epochwall bench --workload bench/workloads/baseline.json`. All six runs passed and lost no packet.

| | 0.4.0 | 21fe123d |
| --- | --- | --- |
| enforcement on 100+ hosts, p50 | 8.6, 9.3, 10.5 | 5.8, 6.1, 7.0 |
| p99 | 15.7, 22.4, 20.9 | 9.3, 9.9, **39.6** |
| maximum | 19.1, 23.6, 24.1 | 9.5, 10.9, **48.7** |
| on the median host, p50 / p99 | 6.3 / 12, 6.8 / 17, 7.7 / 17 | 3.1 / 5.3, 3.2 / 6.9, 3.9 / 31 |
| acknowledgement, p99 | 13.4, 16.7, 19.4 | 8.6, 9.1, 27.7 |
| forwarding, p50 | 2.3, 2.3, 2.3 | **4.6, 4.6, 4.6** |
| p99 | 4.6, 4.6, 4.6 | **8.2, 8.2, 9.2** |
| switches' cores | 9.4, 9.4, 9.8 | 6.4, 6.5, 7.1 |
| control-plane cores | 1.7, 1.7, 1.8 | 1.8, 1.8, 1.9 |
| switches' resident sizes summed, GiB | 4.7, 4.7, 4.7 | 4.9, 4.9, 4.9 |

Forwarding takes twice as long, and the switches 31% less CPU time. That is the trade of [coalescing for 4 ms](switch-cost.md#full-load-the-coalescing-interval) instead of 2.
The third run's slow edits were allows; its slowest deny took 12.5 ms. The median host, the acknowledgements and forwarding (at most 74 ms, against 14 and 16) were late too, which suggests a stall of the machine. It was not traced.

### One host's peaks

`bench/datapath/run.py --suites streams small --systems epochwall --workers 8 --repetitions 1`

| | 0.4.0 | 21fe123d |
| --- | --- | --- |
| small packets to 3 peers, Mpps | 12.6, 11.4, 11.2 | 11.2, 11.2, 11.0 |
| 16 TCP streams between 8 pairs, Gbit/s | 28.6, 35.4, 32.7 | 31.8, 33.5, 28.9 |

The medians are 2% and 3% lower, and within 0.4.0's ranges. The packet rate was lower in each pair, so a small loss is likely. Open vSwitch and the kernel were not run again.

### The sequencer

`bench/region.py --hosts 10000 --threads 14 --seconds 7 edits-3000 edits-15000`. No request failed, and every rule reached its hosts.

| Offered edits/s | | 0.4.0 | 21fe123d |
| --- | --- | --- | --- |
| 3,000 | the sequencer's share of its thread | 0.49, 0.49, 0.50 | 0.53, 0.50, 0.54 |
| | relays' cores | 3.3, 3.4, 3.4 | 3.8, 3.5, 3.8 |
| | acknowledgement, p50 / p99 | 5.6 / 18, 5.8 / 75, 5.9 / 17 | 6.0 / 16, 5.5 / 14, 6.2 / 18 |
| | the last of 100 to 850 hosts, p50 / p99 | 8.5 / 24, 8.6 / 86, 9.0 / 27 | 9.0 / 24, 8.6 / 22, 9.7 / 24 |
| 15,000 | edits acknowledged | 93,925, 89,308, 92,237 | 87,756, 92,041, 87,850 |
| | the slowest acknowledgement, s | 1.9, 2.8, 2.4 | 3.5, 2.4, 3.2 |
| | edits/s over the 7 s and that delay | 10,500, 9,100, 9,800 | **8,400**, 9,800, **8,600** |
| | the sequencer's share of its thread | 0.94, 0.96, 0.95 | 0.97, 0.95, 0.96 |
| | the whole command with its set-up, s | 70, 73, 75 | **84, 82, 86** |

**The peak probably fell.** Its median is 12% lower, and an edit takes the sequencer 8% longer at 3,000 a second, although the ranges of both touch. The command's other time, mostly the region's set-up, grew by about 10 s in every run.
Neither was traced to a commit, so neither is the recorded cost of a fix. One saturated thread still sets the peak.

## The later fixes: 9a1450f2

A later comparison alternated 0.4.0 and 9a1450f2 in the same way. Each run ran `baseline` and then one host's peaks, with the commands above. All six runs passed `baseline` and lost no packet in it.
**The 63 commits since 21fe123d were timed only together,** and only beside 0.4.0, so no figure here is the cost of one fix. `fleet-2000` and the sequencer were not run again, and no run had a fault.

| `baseline` | 0.4.0 | 9a1450f2 |
| --- | --- | --- |
| enforcement on 100+ hosts, p50 | 9.3, 8.1, 8.2 | 6.1, 5.9, 6.0 |
| p99 | 15.6, 13.9, 15.4 | 8.8, 9.4, 9.0 |
| maximum | 18.0, 17.2, 16.5 | 9.2, 10.5, 9.1 |
| on the median host, p50 / p99 | 6.6 / 11.9, 6.0 / 11.2, 5.8 / 11.2 | 3.3 / 5.9, 3.1 / 6.1, 3.0 / 5.9 |
| the floor of those edits, p99 | 0.7, 1.5, 0.6 | **2.5**, 1.1, **2.0** |
| enforcement on 10 to 99 hosts, p50 / p99 | 5.4 / 12.8, 4.7 / 12.0, 4.8 / 9.6 | 3.9 / 6.9, 3.8 / 7.3, 4.0 / 6.9 |
| maximum | 15.8, 13.1, 10.5 | 8.4, 8.0, **65.4** |
| enforcement on 1 to 9 hosts, p50 / p99 | 4.5 / 11.4, 3.9 / 9.9, 4.0 / 9.8 | 3.0 / 6.0, 2.8 / 6.3, 2.9 / 6.6 |
| maximum | 19.1, 21.2, 13.8 | 6.9, 8.0, **57.8** |
| a group of 1M connections, revoked / restored | 9.3 / 13.7, 11.7 / 17.2, 11.3 / 9.7 | 6.7 / 5.3, 7.6 / 4.5, 8.7 / 5.5 |
| acknowledgement, p50 / p99 | 6.1 / 13.6, 5.6 / 12.5, 5.6 / 12.6 | 4.9 / 8.8, 4.9 / 8.4, 4.9 / 9.5 |
| maximum | 21.4, 25.9, 17.5 | 16.1, 14.6, **71.7** |
| forwarding, p50 | 2.3, 2.3, 2.3 | **4.6, 4.6, 4.6** |
| p99 | 4.6, 4.6, 4.6 | **8.2, 8.2, 8.2** |
| maximum | 10.9, 12.6, 11.7 | **14.8, 17.8, 14.4** |
| the median host's longest stall | 8.4, 7.8, 7.1 | **11.5, 10.9, 11.0** |
| switches' cores | 9.63, 8.91, 8.97 | 6.52, 6.41, 6.36 |
| simulated hosts' cores | 4.54, 4.25, 4.26 | 3.96, 3.87, 3.86 |
| relays' cores | 0.37, 0.35, 0.36 | **0.40, 0.40, 0.39** |
| etcd's cores | 0.99, 0.93, 0.94 | 0.99, 0.98, 0.98 |
| controllers' cores | 0.39, 0.37, 0.37 | 0.38, 0.38, 0.37 |
| switches' resident sizes summed, MiB | 4,781, 4,796, 4,763 | **5,016, 4,980, 5,000** |

| One host's peaks | 0.4.0 | 9a1450f2 |
| --- | --- | --- |
| small packets to 3 peers, Mpps | 13.06, 11.28, 11.19 | **11.76, 11.18, 11.14** |
| their latency at that peak, p50 / p99 | 1.6 / 126, 1.4 / 134, 1.0 / 2.0 | 1.4 / 76, 1.0 / 8.9, 1.0 / 11.5 |
| 16 TCP streams between 8 pairs, Gbit/s | 32.5, 34.1, 33.5 | 36.1, 31.4, 32.6 |
| their retransmissions | 0, 0, 0 | 0, 0, 1 |

Whole runs took 1,084, 1,045 and 1,046 s of CPU time with 0.4.0, and 920, 925 and 909 s with 9a1450f2. The vCPUs waited 2.5, 1.0 and 1.3 s for their host, against 0.6, 0.6 and 1.1 s.

**What is slower or costs more than in 0.4.0:**

- Forwarding takes twice as long, as it did with 21fe123d, and the median host's longest stall is 3 ms longer.
- Small packets were slower in each pair again, by 10%, 0.9% and 0.4%. The median is 1% lower, just below 0.4.0's range.
- The TCP streams were slower in two of the three pairs. The median is 2.5% lower, within 0.4.0's range.
- In the third run, the slowest acknowledgement took 72 ms and the slowest enforcement 65 ms, against at most 26 and 21 with 0.4.0. Forwarding did not stall with them. The cause was not traced.
- The relays take 11% more CPU time, and the switches 5% more memory.

The p99 of enforcement on 100+ hosts is 42% lower, and the switches take 29% less CPU time. Both are about what 21fe123d showed, apart from its slow third run.
