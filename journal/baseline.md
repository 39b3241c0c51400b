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

## Earlier runs, on a machine shared with compilers

These are not comparable, because the machine had no idle CPU (load average 90 to 110 on 32 cores) and the benchmark
itself changed afterwards. All three had no violation.

| Run | 100+ hosts (ms; p50 / p99 / max) | Acknowledgement p99 |
| --- | --- | --- |
| the first, with the first API client ([benchmark-method.md](benchmark-method.md)) | 62.5 / 1,632 / 1,749 | 1,780 |
| `e5afd30` | 36.2 / 67.2 / 67.6 | 69.4 |
| `e5afd30`, under `perf` for 3 s | 38.0 / 92.8 / 96.6 | 77.2 |
