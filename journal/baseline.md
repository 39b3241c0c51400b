# Baseline

Later versions are measured against commit `2a33c1026d1f94f6a20c3fad44c04a2f198e312c`.

```sh
make programs
build/bin/epochwall bench --workload bench/workloads/baseline.json --report report.json
```

One otherwise idle virtual machine with 32 AMD EPYC vCPUs, Debian 12, 2027-01-07. The cluster has 3 etcd members, 3
controllers, 3 relays, 128 switches and 128 simulated hosts, with their state on one ext4 disk.

The load lasts 30 s: 5,010 VMs in 400 tenants, 1,503,513 long-lived connections (61,596 on the busiest host), 5,000 new
connections/s, 279,000 packets/s and 105,000 probes/s, and 8,960 edits (299/s). One edit to an address group of 10,000
prefixes cuts 1,047,959 connections on 120 hosts, and another restores them 4 s later. Probes are 1 ms apart, or 5% of the
time since the submission.

| Measure (ms; p50 / p99 / max) | Run 1 | Run 2 | Run 3 |
| --- | --- | --- | --- |
| violations of P1 to P4 | 0 | 0 | 0 |
| submission to last old verdict, 100+ hosts (148 edits) | 17.4 / 34.8 / 56.3 | 18.2 / 37.4 / 55.2 | 16.7 / 32.5 / 36.7 |
| the same, 10-99 hosts (146 edits) | 8.4 / 27.9 / 32.2 | 8.5 / 34.2 / 34.6 | 7.2 / 27.7 / 30.8 |
| the same, 1-9 hosts (438 edits) | 6.6 / 25.6 / 50.0 | 6.6 / 28.9 / 55.3 | 6.1 / 25.1 / 39.5 |
| the 1M-connection revocation; its restoration | 13.2; 13.7 | 18.9; 12.6 | 27.4; 13.5 |
| submission to acknowledgement | 8.7 / 30.4 / 63.7 | 9.0 / 32.5 / 62.4 | 7.9 / 28.1 / 48.8 |
| forwarding | 0.4 / 3.8 / 18.2 | 0.4 / 3.6 / 18.7 | 0.4 / 3.6 / 19.4 |
| packets lost, of those that had to arrive | 0 of 10,756,596 | 0 of 10,756,685 | 0 of 10,756,672 |
| packets delivered, of those that had to be dropped | 0 of 271,390 | 0 of 271,348 | 0 of 270,376 |
| cores: controllers, etcd, relays | 0.32, 0.67, 0.45 | 0.32, 0.67, 0.45 | 0.30, 0.65, 0.44 |
| cores: switches, hosts | 11.3, 4.9 | 11.1, 4.9 | 10.7, 4.7 |
| resident MiB: control plane, switches | 852, 3,706 | 849, 3,694 | 852, 3,694 |

The longest delay of any packet, 19.4 ms, is also the longest forwarding stall of any host. Resident memory counts shared
libraries once for each process.

## Against `5f6569a`

Three alternating runs on one otherwise idle machine of the same kind. Each commit ran its own `epochwall bench` on the same
workload file. No run had a violation or lost a packet, of 10.76M that had to arrive.

| Measure (ms; p50 / p99 / max) | Commit | Run 1 | Run 2 | Run 3 |
| --- | --- | --- | --- | --- |
| last old verdict, 100+ hosts | `2a33c10` | 18.1 / 34.0 / 37.7 | 21.6 / 45.4 / 46.4 | 18.5 / 35.6 / 45.1 |
| | `5f6569a` | 11.8 / 21.9 / 23.0 | 11.3 / 25.5 / 28.7 | 10.8 / 21.3 / 24.9 |
| 10-99 hosts | `2a33c10` | 8.3 / 31.3 / 44.8 | 10.8 / 37.8 / 43.4 | 9.7 / 31.6 / 33.0 |
| | `5f6569a` | 6.1 / 20.9 / 22.4 | 6.0 / 20.0 / 23.2 | 5.8 / 19.7 / 20.7 |
| 1-9 hosts | `2a33c10` | 6.8 / 25.0 / 41.5 | 9.2 / 35.7 / 42.4 | 7.7 / 29.8 / 54.9 |
| | `5f6569a` | 4.9 / 14.8 / 19.0 | 5.1 / 16.7 / 23.2 | 4.8 / 12.5 / 23.1 |
| the revocation; its restoration | `2a33c10` | 20.3; 11.6 | 28.9; 18.0 | 18.2; 18.0 |
| | `5f6569a` | 14.9; 17.2 | 23.9; 19.0 | 16.0; 16.0 |
| acknowledgement | `2a33c10` | 8.8 / 28.7 / 58.0 | 11.8 / 35.7 / 45.8 | 9.9 / 32.5 / 65.5 |
| | `5f6569a` | 6.8 / 17.7 / 30.5 | 6.8 / 17.9 / 24.8 | 6.5 / 17.1 / 39.8 |
| forwarding | `2a33c10` | 0.4 / 3.8 / 19.7 | 0.5 / 5.6 / 25.7 | 0.4 / 4.6 / 24.5 |
| | `5f6569a` | 2.3 / 4.6 / 15.5 | 2.3 / 4.6 / 14.9 | 2.3 / 4.6 / 12.6 |
| cores: controllers, etcd, relays, switches | `2a33c10` | 0.33, 0.70, 0.46, 11.55 | 0.33, 0.67, 0.46, 11.43 | 0.33, 0.69, 0.46, 11.34 |
| | `5f6569a` | 0.40, 0.93, 0.56, 8.15 | 0.40, 0.94, 0.57, 8.13 | 0.40, 0.94, 0.56, 8.15 |
| seconds that the vCPUs waited for the hypervisor | `2a33c10` | 8 | 66 | 25 |
| | `5f6569a` | 15 | 10 | 7 |

The median p99 on 100+ hosts fell from 35.6 to 21.9 ms, and the ranges do not overlap. The control plane takes 1.9 cores instead of 1.5,
and median forwarding takes 1.9 ms longer, because the switches now [coalesce wake-ups](wake-ups.md) for 2 ms on a machine with more
switches than cores. These runs do not separate the effect of the three cores that the switches freed from that of the changes to an edit's path.

## Earlier runs, on a machine shared with compilers

These are not comparable, because the machine had no idle CPU (load average 90 to 110 on 32 cores) and the benchmark
itself changed afterwards. All three had no violation.

| Run | 100+ hosts (ms; p50 / p99 / max) | Acknowledgement p99 |
| --- | --- | --- |
| the first, with the first API client ([benchmark-method.md](benchmark-method.md)) | 62.5 / 1,632 / 1,749 | 1,780 |
| `e5afd30` | 36.2 / 67.2 / 67.6 | 69.4 |
| `e5afd30`, under `perf` for 3 s | 38.0 / 92.8 / 96.6 | 77.2 |
