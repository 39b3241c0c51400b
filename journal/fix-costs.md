# What the fixes for 0.5.0 cost

0.4.0 (db2537ce) against fd130ffc, alternately, on an otherwise idle virtual machine with 32 AMD EPYC cores. The later fixes were not timed.

## `baseline.json`

Every run passed, and lost no packet. The last column is how long the machine's cores waited for its host's.

| Run | Enforcement on 100+ hosts, p50 / p99 ms | Acknowledgement, p99 ms | Forwarding, p50 / p99 ms | Switches' cores | Stolen time, s |
| --- | --- | --- | --- | --- | --- |
| 0.4.0 | 6.8 / 13.8 | 10.7 | 2.3 / 4.6 | 8.29 | 0.3 |
| fixed | 10.8 / 27.1 | 21.4 | 2.3 / 4.6 | 9.56 | 16.1 |
| 0.4.0 | 13.9 / 30.7 | 27.6 | 2.6 / 5.6 | 9.83 | 49.3 |
| fixed | 9.4 / 18.3 | 16.2 | 2.3 / 4.6 | 9.43 | 2.8 |
| 0.4.0 | 8.4 / 17.6 | 14.8 | 2.3 / 4.6 | 8.95 | 2.2 |
| fixed | 11.0 / 27.9 | 25.2 | 2.6 / 5.1 | 9.70 | 25.5 |

The figures follow the stolen time in both builds, so these runs settle nothing. The two with equal stolen time suggest 1 ms at the median, and 5% of the switches' time.

## `pipeline_bench`, 50,000 flows of small packets

| Mpps | 0.4.0 | Fixed | Change of the median |
| --- | --- | --- | --- |
| `ForwardEstablished` | 5.86, 5.95, 5.68 | 5.77, 5.79, 5.65 | -1% |
| `ForwardRouted` | 5.91, 5.85, 5.65 | 5.46, 5.72, 5.56 | -5%; the best iterations differ by 1% |
| `ForwardFloatingIp` | 4.04, 3.87, 3.93 | 3.87, 3.86, 3.93 | -1% |
| `ForwardSnat` | 2.57, 2.55, 2.41 | 2.34, 2.10, 2.41 | **-8%** |
| `ForwardLimited` | 5.85, 5.65, 5.77 | 5.27, 5.24, 5.19 | **-9%** |

Neither loss was bisected. The likely causes are the [split SNAT index](bugs/limits-snat-index-scan-freezes-switch.md), and the policer's [arrival times](bugs/known-qos-drops-backlog.md).
The benchmarks of opens gave no result, because the CSV reporter aborts on their extra counter.
