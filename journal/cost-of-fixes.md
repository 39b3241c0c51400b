# What the fixes of 0.3.0 cost

Version 0.2.0 (`39eb41c`) and the fixed code ran alternately, 0.2.0 first, three times each and without a warm-up. Each
series had a new virtual machine of 32 AMD EPYC vCPUs that ran nothing else. Values in a cell are in the order of the runs.
A series compares all fixes up to its commit together with 0.2.0, not each one. No fix after `62e670c` changes the packet or edit path.

```sh
make programs EXTRA_TARGETS=datapath-load
tools/install_packages.sh test bench
build/bin/epochwall bench --workload bench/workloads/baseline.json --report report.json
sudo bench/datapath/run.py --suites small --systems epochwall --workers 1 8 --repetitions 1
sudo bench/datapath/run.py --suites tcp --systems epochwall --workers 8 --repetitions 1
```

## Results

- **16 TCP streams through TUN ports have half their former rate** between 8 pairs of VMs, and 35 to 47% less between one pair.
- One stream was unchanged in the second series, 18% slower in the third, and 6% slower in the fourth.
- The peak of small packets with 8 workers was 12% lower in the second series, not lower in the third, and 16% lower in the fourth. The search for a peak has steps of about 4%.
- In the first three series, `baseline` and one worker show no clear change, except that the switches take 2 to 3% more memory.
  Both were slower in the fourth, where the fixed code's runs also waited longer for the hypervisor.

## First series, at `710c041`

The hypervisor withheld much CPU time from the last three runs: the second and third of the fixed code, and the third of 0.2.0. All three **failed**
`baseline`'s limit of 250 ms for a packet's delay. No run broke a promise, or lost a packet in `baseline` or at a peak.

| Measure | 0.2.0 | `710c041` |
| --- | --- | --- |
| seconds that the vCPUs waited for the hypervisor, in about 100 s | 22, 1, 490 | 3, 291, 682 |
| `baseline`: stolen CPU time, % | 1.7, 0.1, 18 | 0.2, 11, 43 |
| outcome | passed, passed, **failed** | passed, **failed**, **failed** |
| enforcement on 100+ hosts, p50 / p99 / max ms | 11.7 / 23 / 23, 8.7 / 17 / 23, 20.5 / 373 / 377 | 10.8 / 25 / 31, 9.9 / 379 / 396, 782 / 2,194 / 2,382 |
| revoking / restoring the group, ms | 23 / 10, 9.5 / 8.9, 30 / 17 | 25 / 17, 13 / 11, 686 / 182 |
| acknowledgement, p50 / p99 / max ms | 6.1 / 16 / 26, 5.2 / 12 / 24, 11.1 / 393 / 484 | 5.9 / 17 / 39, 5.8 / 313 / 414, 769 / 3,003 / 3,623 |
| retried edits, of 8,960 | 0, 0, 47 | 0, 0, 213 |
| forwarding, p50 / p99 / max ms | 2.3 / 4.6 / 18, 2.3 / 4.6 / 14, 2.6 / 74 / 301 | 2.3 / 4.6 / 15, 2.6 / 27 / 340, 13.3 / 123 / 659 |
| control-plane cores | 1.69, 1.60, 1.50 | 1.70, 1.60, 1.02 |
| switches' cores | 8.53, 7.78, 9.81 | 8.19, 7.94, 10.28 |
| switches' memory, MiB | 3,936, 3,933, 4,036 | 4,013, 4,076, 4,183 |
| `small`, one worker: peak Mpps | 3.48, 4.41, 4.35 | 4.32, 3.33, 3.05 |
| its p99 latency, ms | 6.6, 61, 80 | 12, 42, 22 |
| `small`, 8 workers: peak Mpps | 15.8, 18.8, 15.8 | 15.8, 1.7, 14.5 |
| its p99 latency, ms | 30, 22, 7.9 | 22, 76, 18 |
| `tcp`, Gbit/s: one stream | 8.9, 8.7, 4.8 | 8.8, 3.8, 8.1 |
| 16 streams, one pair | 15.9, 17.4, 8.1 | 12.8, 5.3, 9.9 |
| 16 streams, 8 pairs | 27.6, 28.6, 9.1 | 12.0, 4.7, 11.4 |
| the same without offloads | 16.5, 16.7, 5.6 | 12.0, 2.9, 12.0 |

## Second series, at `96fec8b`

This repeated only `tcp` and `small` with 8 workers, to check the fall in the TCP rate. During `tcp`, a wrapper read the two switches' thread names every
0.2 s, and their CPU time and page faults. The vCPUs waited under 2 s in each run.

| Measure | 0.2.0 | `96fec8b` |
| --- | --- | --- |
| `small`: peak Mpps | 16.5, 18.0, 16.5 | 15.1, 14.5, 14.5 |
| its p99 latency, ms | 25, 20, 21 | 27, 21, 20 |
| its lost packets; a peak may lose 0.1% | 7,861, 0, 0 | 12,480, 0, 0 |
| `tcp`, Gbit/s: one stream | 8.3, 7.9, 7.9 | 7.9, 9.4, 8.0 |
| 16 streams, one pair | 17.3, 20.4, 17.4 | 11.2, 9.9, 11.2 |
| 16 streams, 8 pairs | 25.6, 25.7, 25.7 | 13.6, 11.6, 13.1 |
| the same without offloads | 12.2, 14.7, 12.7 | 10.9, 10.7, 11.3 |
| 8 pairs with offloads: CPU seconds of the sending / receiving switch | 19 / 23, 18 / 24, 18 / 23 | 13 / 18, 9 / 14, 12 / 16 |
| the receiving switch's page faults | 1,456, 1,343, 1,070 | 461, 559, 339 |

## Third series, at `08a0905`

Every run passed `baseline`, with no broken promise, lost packet or retried edit. The hypervisor withheld a varying share of the CPU time from both versions.

| Measure | 0.2.0 | `08a0905` |
| --- | --- | --- |
| seconds that the vCPUs waited for the hypervisor, in about 100 s | 126, 65, 9 | 84, 18, 120 |
| `baseline`: stolen CPU time, % | 8.4, 4.9, 0.6 | 6.0, 1.2, 9.3 |
| enforcement on 100+ hosts, p50 / p99 / max ms | 22.7 / 66 / 71, 21.7 / 41 / 56, 17.2 / 34 / 42 | 22.8 / 45 / 67, 18.5 / 31 / 33, 17.5 / 40 / 41 |
| revoking / restoring the group, ms | 34 / 51, 22 / 15, 22 / 17 | 23 / 27, 27 / 27, 27 / 19 |
| acknowledgement, p50 / p99 / max ms | 12.5 / 45 / 74, 11.5 / 34 / 49, 8.2 / 27 / 41 | 11.4 / 38 / 68, 8.6 / 31 / 47, 8.1 / 30 / 46 |
| forwarding, p50 / p99 / max ms | 2.6 / 6.1 / 21, 2.6 / 6.1 / 21, 2.6 / 5.1 / 18 | 2.6 / 5.6 / 25, 2.6 / 5.1 / 24, 2.6 / 5.6 / 21 |
| control-plane cores | 1.85, 1.96, 1.95 | 1.93, 1.99, 1.64 |
| switches' cores | 10.20, 10.37, 9.86 | 10.29, 10.01, 8.50 |
| switches' memory, MiB | 3,947, 3,946, 3,936 | 4,066, 4,035, 4,035 |
| `small`, one worker: peak Mpps | 3.31, 3.96, 3.47 | 3.28, 3.20, 3.33 |
| its p99 latency, ms | 52, 52, 88 | 46, 80, 23 |
| `small`, 8 workers: peak Mpps | 11.7, 13.2, 12.7 | 13.3, 12.2, 13.9 |
| its p99 latency, ms | 13, 19, 8.9 | 15, 31, 26 |
| its lost packets; a peak may lose 0.1% | 0, 0, 0 | 0, 8,837, 0 |
| `tcp`, Gbit/s: one stream | 6.8, 7.5, 7.2 | 5.9, 6.6, 5.5 |
| 16 streams, one pair | 15.3, 19.0, 18.2 | 9.6, 9.4, 10.5 |
| 16 streams, 8 pairs | 16.7, 23.2, 28.9 | 9.2, 10.9, 13.2 |
| the same without offloads | 9.0, 11.2, 18.1 | 9.2, 10.6, 11.9 |

## Fourth series, at `036d690`

Every run passed `baseline`, with no retried edit. An attempt before it, at `07a7842`, had a wrong command and showed only that `baseline` passed three times.

| Measure | 0.2.0 | `036d690` |
| --- | --- | --- |
| seconds that the vCPUs waited for the hypervisor | 8.5, 2.8, 3.6 | 17, 9.9, 143 |
| `baseline`: enforcement on 100+ hosts, p50 / p99 / max ms | 10.5 / 19 / 20, 9.0 / 18 / 19, 9.8 / 19 / 21 | 11.9 / 26 / 27, 11.9 / 24 / 24, 28.6 / 75 / 86 |
| acknowledgement, p50 / p99 ms | 5.8 / 15, 5.3 / 13, 5.6 / 14 | 6.1 / 17, 6.1 / 17, 17.5 / 67 |
| forwarding, p50 / p99 ms | 2.3 / 4.6, 2.3 / 4.6, 2.3 / 4.6 | 2.3 / 4.6, 2.3 / 4.6, 2.8 / 8.2 |
| control-plane cores | 1.68, 1.61, 1.68 | 1.69, 1.71, 1.84 |
| `small`, one worker: peak Mpps | 4.2, 4.4, 4.5 | 2.9, 3.8, 1.9 |
| `small`, 8 workers: peak Mpps | 15.8, 16.9, 15.8 | 13.3, 14.4, 11.7 |
| its lost packets; a peak may lose 0.1% | 0, 0, 0 | 0, 4,981, 4,217 |
| `tcp`, Gbit/s: one stream | 8.4, 6.7, 8.2 | 7.9, 7.7, 7.1 |
| the same with one worker | 5.6, 5.9, 5.8 | 5.3, 5.9, 4.8 |
| 16 streams, one pair | 19.7, 13.7, 14.8 | 9.7, 10.8, 8.6 |
| 16 streams, 8 pairs | 26.5, 24.5, 24.8 | 10.5, 13.5, 11.4 |
| the same without offloads | 13.5, 15.2, 14.0 | 10.3, 10.4, 10.0 |

## Fifth series, at `beddffb`

The hypervisor withheld much CPU time from five of the six runs. The fixed code's first run **failed** `baseline`: its longest delay exceeds the limit of 250 ms.
Only the start of its summary was kept, so other failures are not excluded. Two of its peaks with 8 workers collapsed, as one had in the first series. None of 0.2.0's did under
as much stolen time, so the fixed code may be more sensitive to that.

| Measure | 0.2.0 | `beddffb` |
| --- | --- | --- |
| seconds that the vCPUs waited for the hypervisor, in about 100 s | 301, 433, 268 | 338, 172, 47 |
| `baseline`: outcome | passed, passed, passed | **failed**, passed, passed |
| enforcement on 100+ hosts, p50 / p99 / max ms | 22.0 / 181 / 216, 24.9 / 180 / 227, 23.7 / 102 / 187 | 25.6 / 860 / 885, 17.3 / 41 / 53, 14.1 / 42 / 43 |
| acknowledgement, p50 / p99 / max ms | 11.4 / 182 / 229, 14.5 / 166 / 240, 13.1 / 85 / 171 | 14.6 / 892 / 1,104, 8.4 / 36 / 56, 6.6 / 28 / 44 |
| retried edits, of 8,960 | 0, 0, 0 | 70, 0, 0 |
| forwarding, p50 / p99 / max ms | 2.8 / 25 / 163, 3.1 / 21 / 98, 2.6 / 6.7 / 50 | 2.8 / 82 / 690, 2.6 / 6.1 / 23, 2.3 / 4.6 / 18 |
| control-plane cores | 1.59, 1.52, 1.62 | not kept, 1.76, 1.75 |
| switches' cores | 8.52, 8.42, 8.99 | not kept, 9.21, 8.76 |
| switches' memory, MiB | 4,002, 4,002, 3,953 | not kept, 4,182, 4,183 |
| `small`, one worker: peak Mpps | 2.9, 2.9, 3.3 | 1.9, 2.8, 2.9 |
| `small`, 8 workers: peak Mpps | 8.6, 6.9, 10.3 | 3.5, 2.7, 11.2 |
| `tcp`, Gbit/s: one stream | 7.4, 6.8, 7.1 | 4.9, 7.0, 7.9 |
| 16 streams, one pair | 15.5, 14.5, 19.6 | 10.1, 10.1, 10.4 |
| 16 streams, 8 pairs | 23.7, 17.8, 23.8 | 10.3, 8.7, 11.5 |
| the same without offloads | 11.7, 13.0, 12.1 | 8.6, 9.2, 10.9 |

## Sixth series, at `62e670c`

The hypervisor withheld much CPU time. In runs of 100 s, the 32 vCPUs together waited 138, 208 and 272 s with 0.2.0, and 303, 97 and 70 s with `62e670c`.
All six runs passed `baseline`.

| With 8 workers | 0.2.0 | `62e670c` |
| --- | --- | --- |
| small packets to 3 peers, peak Mpps | 14.4, 18.0, 13.9 | 9.0, 13.9, 13.9: **slower** |
| TCP through TUN ports, 16 streams between 8 pairs of VMs, Gbit/s | 16.1, 27.1, 20.9 | 10.9, 14.9, 10.8: **slower** |
| the same without offloads | 12.9, 15.3, 9.9 | 11.0, 8.8, 10.8: **slower** |
| 16 streams between one pair | 13.0, 18.7, 16.9 | 9.6, 12.2, 10.6: **slower** |
| one stream | 6.6, 8.4, 5.3 | 5.7, 9.6, 9.3 |

| With one worker | 0.2.0 | `62e670c` |
| --- | --- | --- |
| `baseline`: longest delay of a packet, ms; the limit is 250 | 20, 63, 25 | 47, 44, 23 |
| enforcement on 100+ hosts, p50 / p99 ms | 14 / 44, 27 / 66, 25 / 49 | 28 / 78, 13 / 55, 15 / 38 |
| acknowledgement, p50 / p99 ms | 7.0 / 33, 16 / 65, 15 / 41 | 18 / 70, 7.0 / 46, 7.0 / 28 |
| forwarding, p50 / p99 ms | 2.3 / 5.1, 2.6 / 8.2, 2.8 / 6.7 | 2.8 / 8.2, 2.6 / 7.2, 2.3 / 5.1 |
| control-plane cores | 1.7, 1.6, 1.7 | 1.7, 1.7, 1.7 |
| switches' cores | 8.5, 9.3, 9.3 | 9.6, 8.5, 8.9 |
| switches' memory, MiB | 3,934, 3,951, 3,950 | 4,233, 4,195, 4,166 |
| small packets to 3 peers, peak Mpps | 3.8, 3.8, 3.2 | 3.5, 3.5, 3.5 |

## The cause of the lower TCP rate

It is probably the last of these. No run with another limit has confirmed that.

| Hypothesis | Evidence |
| --- | --- |
| Bulk TCP counts as [a slow VM](bugs/guests-guest-firewall-hangs-switch.md), and gets one thread | Ruled out: no sample had such a thread. |
| The limited pool maps and unmaps receive buffers all the time | Ruled out: there are fewer page faults than before. |
| [A queue's limit of 8 MiB of resident memory](bugs/guests-lane-buffers-take-gigabytes.md) leaves too few batches for 8 workers | The switches use less CPU time than before, and one stream is unaffected. In an instrumented `tcp` run on 3 busy cores, this limit was reached in 11% of 39,324 checks, at a mean of 5.6 batches and 0.7 MiB of packets. The older limit of 4 MiB of packets was never reached. |
