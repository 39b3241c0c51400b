# The figures of earlier versions

The manual has only the current version's figures. These were in it before, and are version 0.2.0's unless they name another.
[release-comparison.md](release-comparison.md#the-commits-that-were-measured) has their commits, and [the manual](../docs/performance.md) defines the terms.

## Version 0.4.0 beside 0.3.0

```sh
epochwall bench --workload bench/workloads/baseline.json
sudo bench/datapath/run.py --suites small routed tcp --systems epochwall --workers 8 --repetitions 1
```

Version 0.3.0 and development builds of 0.4.0 ran alternately; [the journal](cost-of-0.4.0.md) names them. Version 0.4.0 encrypts each packet, and 0.3.0
authenticates only its header.

| With 8 workers | 0.3.0 | 0.4.0 |
| --- | --- | --- |
| small packets to 3 peers, peak Mpps | 14.5, 13.3, 12.8 | 9.0, 9.9, 10.7: **slower** |
| the same across a router, as a share of the rate within a network | | 83, 109, 92%; the target is 90 |
| TCP through TUN ports, 16 streams between 8 pairs of VMs, Gbit/s | 11.9, 10.5, 14.7 | 22.7, 23.8, 24.0 |
| the same without offloads | 11.0, 10.8, 11.2 | 12.1, 7.2, 12.7 |
| 16 streams between one pair | 11.5, 12.3, 11.6 | 24.0, 19.8, 19.1 |
| one stream | 5.8, 9.0, 8.7 | 7.7, 6.1, 7.4 |

| With one worker | 0.3.0 | 0.4.0 |
| --- | --- | --- |
| `baseline`: enforcement on 100+ hosts, p50 / p99 ms | 11 / 20, 16 / 38, 11 / 23 | 13 / 27, 11 / 19, 8.7 / 16 |
| small packets to 3 peers, peak Mpps | 3.9, 4.0, 3.2 | 1.9, 3.1, 2.8: **slower** |
| one TCP stream, Gbit/s | 6.7, 6.3, 5.8 | 5.6, 5.7, 4.8: **slower** |

A later build, with [eight tunnel queues for each tenant](datapath-scaling.md), ran beside its peers with the suites `small`, `streams` and `http`.
With one worker it takes about a fifth more CPU time for small packets to 3 peers than the build above.

| With 8 workers | 0.4.0 | Peers | Target |
| --- | --- | --- | --- |
| 16 TCP streams between 8 pairs, Gbit/s | 26.0, 24.8, 29.1 | kernel VXLAN 96, 101, 106; wireguard-go 0.38, 0.37, 0.37 | 0.35x the kernel: **missed**; 2x wireguard-go: met |
| HTTP with 64 clients, thousands/s | 218, 232, 230 | kernel VXLAN 160, 167, 160; tuned 186, 196, 176 | 1x the kernel: met, with up to 16 more cores |
| small packets to 3 peers, peak Mpps | 11.2, 8.3, 11.2 | not run | 25: **missed** |
| 512 peers, peak Mpps with p99 under 1 ms (an earlier commit, through one switch) | 0.99, 0.40, 0.99 | not run | 2x Open vSwitch: not shown |
| 512 peers at 1 Mpps, p50 in us (likewise) | 139, 148, 78 | not run | within 3x of Open vSwitch: not shown |

`slow-machine.json` passes three runs of three. `overload.json` passes one of three: in the others its generator offered 1 to 2% less than twice the switch's capacity. The generator has since become faster, but the runs have not been repeated.

## Version 0.3.0 beside 0.2.0

```sh
epochwall bench --workload bench/workloads/baseline.json
sudo bench/datapath/run.py --suites small tcp --systems epochwall --workers 1 8 --repetitions 1
```

Version 0.2.0 and a build from shortly before 0.3.0 ran alternately. [One machine](#one-machine) and [Datapath](#datapath) describe the loads, and
[the journal](cost-of-fixes.md) has every run.

The hypervisor withheld much CPU time. In runs of 100 s, the 32 vCPUs together waited 138, 208 and 272 s with 0.2.0, and 303, 97 and 70 s with 0.3.0.
All six runs passed `baseline`.

| With 8 workers | 0.2.0 | 0.3.0 |
| --- | --- | --- |
| small packets to 3 peers, peak Mpps | 14.4, 18.0, 13.9 | 9.0, 13.9, 13.9: **slower** |
| TCP through TUN ports, 16 streams between 8 pairs of VMs, Gbit/s | 16.1, 27.1, 20.9 | 10.9, 14.9, 10.8: **slower** |
| the same without offloads | 12.9, 15.3, 9.9 | 11.0, 8.8, 10.8: **slower** |
| 16 streams between one pair | 13.0, 18.7, 16.9 | 9.6, 12.2, 10.6: **slower** |
| one stream | 6.6, 8.4, 5.3 | 5.7, 9.6, 9.3 |

| With one worker | 0.2.0 | 0.3.0 |
| --- | --- | --- |
| `baseline`: longest delay of a packet, ms; the limit is 250 | 20, 63, 25 | 47, 44, 23 |
| enforcement on 100+ hosts, p50 / p99 ms | 14 / 44, 27 / 66, 25 / 49 | 28 / 78, 13 / 55, 15 / 38 |
| acknowledgement, p50 / p99 ms | 7.0 / 33, 16 / 65, 15 / 41 | 18 / 70, 7.0 / 46, 7.0 / 28 |
| forwarding, p50 / p99 ms | 2.3 / 5.1, 2.6 / 8.2, 2.8 / 6.7 | 2.8 / 8.2, 2.6 / 7.2, 2.3 / 5.1 |
| control-plane cores | 1.7, 1.6, 1.7 | 1.7, 1.7, 1.7 |
| switches' cores | 8.5, 9.3, 9.3 | 9.6, 8.5, 8.9 |
| switches' memory, MiB | 3,934, 3,951, 3,950 | 4,233, 4,195, 4,166 |
| small packets to 3 peers, peak Mpps | 3.8, 3.8, 3.2 | 3.5, 3.5, 3.5 |

Version 0.3.0 may be more sensitive to withheld CPU time. With waits of 338 and 172 s, an earlier build reached only about 3 Mpps with 8 workers,
and once **failed** `baseline` with a delay of 690 ms.

## 2,000 hosts on 63 machines

```sh
epochwall bench --state-dir fleet --workload bench/workloads/machines-60.json --report report.json
```

| | |
| --- | --- |
| Hosts | 32 hosts and a leaf on each machine of 6 vCPUs |
| Control plane | three relays, and three controllers with etcd, on machines of 4 vCPUs. A disk sync takes about 0.4 ms. |
| Network | tunnelled through the machines' own CPUs, with a round trip of 2 to 3 ms and a few hundred Mbit/s for each machine; `net.ipv4.tcp_rto_min_us=12000` |
| Load | 5M connections, 0.6M packets/s and 300 edits/s for 40 s. Two tenants have VMs on every host. |
| Noise | The hypervisor stole 22%, 16% and 52% of the worst machine's CPU time, although the 63 were the least affected of 84. The machines' clocks differ by up to 1.7 ms. |

| Measure, ms | Run 1 | Run 2 | Run 3 | Target |
| --- | --- | --- | --- | --- |
| enforcement on 100+ hosts, p50 / p99 / max | 25 / 87 / 112 | 22 / 43 / 64 | 27 / 203 / 482 | 20 / 50 / 250: **missed** in three runs, two and one |
| network floor, p50 / p99 | 17 / 103 | 11 / 34 | 23 / 155 | |
| enforcement above the floor, p50 / p99 | 8 / -16 | 11 / 9 | 4 / 48 | 10 / 15: each **missed** in one run |
| enforcement on the median host, p50 / p99 | 11 / 22 | 13 / 27 | 9 / 12 | |
| enforcement on all 2,000 hosts, p50 | 29 | 25 | 36 | |
| acknowledgement, p50 / p99 | 14 / 27 | 16 / 30 | 11 / 15 | p99 20: **missed** in two runs |

The row above the floor is a difference of quantiles, and an edit on 100 hosts may avoid the slowest machine. Edits on all hosts were 12 to 13 ms above the floor at p50.

No run broke a promise. Run 3 lost 5,540 packets, all [proved lost in the underlay](../docs/benchmark.md#where-a-packet-was-lost). The switches used 77 to 79 cores,
against 84 to 85 with version 0.1.0; the target of half is **missed**. The leaves used 3.4 cores and the rest of the control plane 2.4.

| Other loads, one run each; p50 / p99 ms | Enforcement on 100+ hosts | Network floor | Acknowledgement | Its target for p99 |
| --- | --- | --- | --- | --- |
| 300 edits/s in batches, 100 ms apart | 29 / 284 | 20 / 125 | 19 / 29 | 20: **missed** |
| 1,000 edits/s | 22 / 64 | 11 / 28 | 11 / 18 | 20 |
| 3,000 edits/s | 38 / 200 | 28 / 143 | 14 / 25 | 30 |

### Failures on 63 machines

One run under the same load. It broke no promise.

| Event | Result | Target |
| --- | --- | --- |
| 20 switches are killed and started again | longest delay 181 ms, against 89 to 260 ms at other times | 50 ms: **missed** |
| 20 switches are wiped | longest delay 437 ms; the kills and wipes lost one packet in all | |
| the active controller is killed | slowest edit 103 ms | 100 ms: **missed** |
| the active controller is paused | slowest edit 285 ms | 300 ms |
| its machine is cut off (twice) | slowest edit 269 and 658 ms | 300 ms: **missed** once |
| a relay is paused | slowest enforcement 39 ms | 100 ms |
| a relay's machine is cut off | slowest enforcement 43 ms | 100 ms |
| all controllers and etcd members are killed and started again | slowest edit 5.002 s | 5 s: **missed** |

### Restarting every node in turn

One run restarted all 2,072 nodes under the same load, with no loss excused. It broke no promise, but **failed** because two edits took over 100 ms.

| Measure | Result | Target |
| --- | --- | --- |
| slowest of 25,616 acknowledgements | 77 ms | 100 ms |
| slowest of 1,684 enforcements | 106 and 122 ms. Nine hosts in ten had both within 17 ms, and the network floor reached 102 ms. | 100 ms: **missed** |
| packets lost by the switches | none of 63M; 2,636 are proved lost in the underlay | none |

## One machine

```sh
epochwall bench --workload bench/workloads/NAME.json
```

The switches, the VMs and the control plane share one idle machine. It has more switches than cores, so they
[coalesce wake-ups](#latency-and-idle-cost) for 2 ms. Each workload ran three times. No run broke a promise or lost a packet outside a fault.

| Workload | Hosts | Enforcement on 100+ hosts, p50 / p99 / max ms | Acknowledgement p99, ms | Cores: control plane; switches |
| --- | --- | --- | --- | --- |
| `edit-bursts`: 3,000 edits/s | 128 | 6 / 18 / 20, 7 / 21 / 32, 7 / 20 / 38 | 15, 19, 16 | 2.5 to 2.6; 9.8 to 10.3 |
| `fleet-500`, 124,000 packets/s | 500 | 8 / 23 / 249, 8 / 28 / 59, 8 / 58 / 89 | 21, 17, 27 | 2.0 to 2.1; 13.1 to 13.5 |
| `fleet-1000`, 125,000 packets/s | 1,000 | 7 / 50 / 55, 7 / 39 / 46, 7 / 26 / 41 | 16, 15, 15 | 2.3 to 2.4; 15.5 to 15.6 |
| `fleet-2000`, 55,000 packets/s, probes 5 ms apart; 3% of the CPU time was stolen in the second run | 2,000 | 9 / 63 / 104, 12 / 115 / 146, 8 / 42 / 47 | 26, 36, 23 | 2.9 to 3.2; 16.6 to 17.7 |

- The enforcement target, a p99 of 50 ms, is **missed** in one run of `fleet-500` and two of `fleet-2000`.
- The target of 3 control-plane cores is **missed** in two runs of `fleet-2000`. The relays use 0.8 cores for 500 hosts, 1.1 for 1,000 and 1.7 for 2,000.
- During the bursts, the other tenants' enforcement p99 is 14, 17, 21 ms, against 9 to 10 ms otherwise. The target of 2x is **missed** in one run.
- A cold start of 2,000 hosts from the stored policy takes 10.9, 10.4, 11.2 s until every node is healthy. The target is 30 s.

### Beside version 0.1.0

The two versions ran alternately, three times each. No run broke a promise or lost a packet outside a fault.

`baseline` has 128 hosts, 1.5M connections and 279,000 packets/s. The hypervisor withheld 4 to 6% of the CPU time in the first two runs of 0.1.0 and the first of 0.2.0.

| Measure | 0.1.0 | 0.2.0 |
| --- | --- | --- |
| enforcement on 100+ hosts, p50 / p99 / max ms | 18 / 42 / 45, 16 / 30 / 37, 12 / 25 / 25 | 19 / 35 / 35, 12 / 24 / 24, 12 / 24 / 24 |
| acknowledgement, p50 / p99 ms | 9.7 / 29, 9.3 / 27, 7.1 / 19 | 9.6 / 28, 6.2 / 17, 6.1 / 17 |
| forwarding, p50 / p99 ms | 2.6 / 5.6, 2.6 / 5.1, 2.3 / 4.6 | 2.6 / 5.6, 2.3 / 4.6, 2.3 / 4.6 |
| control-plane cores; switches' cores | 1.9 to 2.0; 9.0, 8.9, 8.5 | 1.7 to 1.8; 9.2, 8.3, 8.5 |

The fault workloads have 32 hosts, and ran two or three at a time.

| Workload | Measure | 0.1.0 | 0.2.0 |
| --- | --- | --- | --- |
| `faults-switches` | packets lost during faults | 49,200 to 49,600 | 3,700 to 4,100 |
| | slowest recovery, ms | 532, 595, 612 | 119, 87, 79 |
| | switches' cores | 1.75, 1.80, 1.81 | 1.68, 1.60, 1.63 |
| `faults-control-plane` | enforcement on 10+ hosts, p99 ms | 310, 281, 234 | 54, 86, 62 |
| | switches' cores | 3.00, 3.08, 3.14 | 3.16, 2.97, 3.05 |
| `faults-outages` | slowest recovery, ms | 1,217, 1,478, 1,052 | 857, 861, 853 |
| `faults-partitions` | enforcement on 10+ hosts, p99 ms | 16, 22, 19 | 13, 13, 13 |
| | slowest recovery, ms | 63, 149, 220 | 213, 103, 210 |
| | longest delay of a packet, ms | 14, 13, 11 | 299, 282, 297 |
| | switches' cores | 3.08, 3.10, 3.06 | 3.28, 3.21, 3.22: the target of no more is **missed** |

### Beside heavy tenants

Each workload ran once. The *neighbours* are the ordinary tenants that share hosts with the [heavy loads](../docs/benchmark.md#heavy-loads).
They lost no packet except when a switch was killed. No lease expired, and no controller was replaced.

| Workload | Measure | Result | Target |
| --- | --- | --- | --- |
| `heavy-tenants`, all 15 loads at once | neighbours' forwarding, p50 / p99 | 0.8 / 3.3 ms; 0.2 / 0.8 without the loads | p99 5 ms |
| | neighbours' enforcement, p50 / p99 | 5.8 / 28 ms; 3.5 / 20 without the loads | p99 within 2x |
| `forty-large-tenants` | the switch's memory | 351 MiB | 500 MB |
| | longest gap in a large tenant's traffic when the switch is killed | 568 ms | 1 s |

Large requests wait for each other: with all loads at once, the sorted list took 11 s and the port filter 14 s.

### Beside OVN

`bench/ovn/compare.py --seconds 20`: 50 hosts of 40 ports, a group of 10,000 addresses, 300 edits/s, no packets, three alternating runs.

| | OVN 23.03 | Epochwall |
| --- | --- | --- |
| enforced on every host, p50 | 202 to 223 ms | 12 to 14 ms |
| the same, maximum of about 70 edits | 289 to 351 ms | 21 to 32 ms |
| acknowledged, p50 | 0.9 ms (one database, no sync, no TLS) | 4.3 to 5.4 ms |
| cores | 14 | 2.3 to 2.6 |

## Control plane

These figures come from `bench/control_plane.py` on a shared machine, unless a row names another tool or machine. Workload
files (`NAME.json`) ran under `epochwall bench` on an idle machine.

### Edit rate

| Load | Result | Target |
| --- | --- | --- |
| 300 edits/s with no switches, idle machine | acknowledgement p50 4.7, 5.3, 4.6 ms; p99 6.5, 12, 7.1 ms; 2.1 to 2.3 cores | p99 20 ms; 3 cores |
| 10,000 edits/s with no switches, idle machine | acknowledgement p50 9.3 ms; p99 20 ms | |
| `edit-rate.json`: 10,075 edits/s | enforcement on 100+ hosts p99 33, 98, 66 ms; acknowledgement p99 27, 82, 42 ms | p99 250 ms |
| the same, while other jobs use two to four cores | enforcement p99 375, 2,678, 257 ms; acknowledgement p99 339, 3,916, 227 ms | p99 250 ms: **missed** |

The client of `edit-rate.json` has 512 connections, so it falls behind whenever an edit takes over 51 ms. The worst run
acknowledged 8,600 edits a second. [The journal](controller-throughput.md) has every run.

### Distributing edits

| Case | Result | Target |
| --- | --- | --- |
| from the controller to the last of a relay's 400 switches, for edits on 100+ hosts (`fan_out_bench`, case `fleet`, with jemalloc preloaded) | p50 2.0, 1.9, 1.8 ms; p99 7.3, 8.4, 4.2 ms | |

```sh
bench/region.py --hosts N --threads 14 --seconds 5 steady
```

`scale-bench` runs real leaves and subscribers against the cluster's controllers and relays. The subscribers discard their updates.
These are consecutive runs on an idle machine, with etcd on tmpfs, from before `region.py` drove it. No lease expired, and no switch subscribed again.

| Measure | 2,000 hosts, 300 edits/s | 20,000 hosts, 800,000 ports, 3,000 edits/s | The same without hedging |
| --- | --- | --- | --- |
| an edit reaches the last of 100 to 850 hosts, p50 / p99 ms | 4.7 / 8.7, 4.8 / 7.0, 4.8 / 7.7 | 12 / 33, 12 / 27 | 12 / 28, 10 / 27, 9.6 / 23 |
| the last of all hosts, p50 ms | 6.1, 6.6, 6.8 | 28, 26 | 27, 24, 22 |
| acknowledgement, p99 ms | 6.7, 6.3, 6.5 | 19, 17 | 17, 17, 15 |
| from the last host until `?wait=enforced` returns, p50 ms | 5.1, 6.1, 5.9 | 18, 18 | 16, 15, 13 |
| cores of the five relays | 0.7 | 5.8, 5.7 | 4.8, 4.6, 4.5 |

- The p99 at 20,000 hosts is about 4 times that at 2,000. The target of 2x is **missed**.
- The target for `?wait=enforced` is two round trips after the last host. It is **missed** here, and met only when that host is slower than the client's request.

### Failover and restarts

The time from pausing a node until a host that it serves has the next edit, with 8 hosts and five pauses. The target is 100 ms.

| Paused node | ms |
| --- | --- |
| a relay | 46 to 78 |
| a leaf's relay | 51 to 92 |
| a leaf | 59 to 73 |

The slowest edit during each event of `sudo chrt -r 1 unshare --net bench/control_plane.py --delayed rolling-restart failover`, with 80,000 ports,
300 edits/s, a round trip of 2.3 ms and etcd on tmpfs. The machine's CPUs were saturated, so the first three runs had real-time priority.

| Event | ms | Without that priority | Target, ms |
| --- | --- | --- | --- |
| the active controller is killed | 40, 40, 43 | 173: **missed** | 100 |
| the active controller is paused | 245, 246, 258 | 234 | 300 |
| etcd's leader is killed | 164, 173, 267 | 135 | 300 |
| etcd's leader is paused | 119, 125, 127 | 151 | 300 |
| both of them and a relay are killed | 146, 200, 209 | 177 | 300 |
| both of them and a relay are paused | 252, 268, 275 | 266 | 300 |
| each controller restarts in turn | 36, 37, 43 | 105: **missed** | 100 |
| each etcd member restarts in turn | 62, 84, 90 | 123: **missed** | 100 |
| each relay restarts in turn | 21, 24, 29 | 376: **missed** | 100 |

If the first controller's address drops all packets, a CLI command takes 0.23 s. The target is 0.3 s.

With no fault, at load averages of 23 to 139, one cluster had one takeover in 30 minutes and another had none in 27. The target of none is **missed**:
the replaced controller had not run for about 0.25 s, which a standby cannot tell from a pause.

### Isolation between tenants

The target is that one tenant's load at most doubles its neighbours' p99.

| The tenant's load | Neighbours' p99 | Target met |
| --- | --- | --- |
| `hostile-tenant.json`: packet floods | acknowledgement 7 to 9 ms, against 8 ms alone | yes |
| `hostile-tenant.json`: slow API connections | acknowledgement 8 to 13 ms | yes |
| `hostile-tenant.json`: 3,000 edits/s | acknowledgement 9 to 13 ms | yes |
| `heavy-tenants.json`: `bulk_address_edits` and `bulk_rule_edits`, one run | enforcement 11.3 ms, against 4.1 ms alone | **missed** |
| `bench/large_requests.py`: each of nine kinds of large request | 0.7x to 1.8x | yes |
| the same: a filter over 800,000 ports, with etcd on tmpfs | 2.4x | **missed** |
| the same: all ten kinds at once | 2.1x (10 to 21 ms); 3x to 6x with the machine's CPUs saturated | **missed** |

`bench/large_requests.py` times each edit until `?wait=enforced` returns. Its figures are [single runs](large-requests.md) of 4 to 5 s.

### Storage and start-up

The `storage` scenario makes 6,000 edits/s on 80,000 ports, with no restart. The target is that sizes follow the policy and not the
number of edits. They do level off, but most of a checkpoint is history and idempotency keys at their [retention limits](../docs/api.md#retention).

| After | 2.7M edits | 4.2M edits | 5.4M edits |
| --- | --- | --- | --- |
| checkpoint | 532 MB | 547 MB | 550 MB |
| a controller's memory | 1.05 GB | 1.10 GB | 1.07 GB |

etcd holds these compressed: its file has 0.63 GB after 1.8M edits.

With 80,000 ports, the first edit succeeds 3 s after etcd and the controllers start. After those 1.8M edits, with etcd on tmpfs and the
daemons at nice -10 on a saturated machine, it takes 4.5, 3.9, 6.5 s, of which etcd's own start takes 1.9, 1.8, 5.0 s. The target of 5 s is **missed** in one run.
The history is loaded after 21, 21, 29 s.

## Datapath

```sh
sudo bench/datapath/run.py --baseline BUILD_OF_0.1.0
```

A switch with 40 VMs carries 50,000 TCP connections with Zipf-distributed rates. Tunnel authentication and replication are on, and every
packet's verdict is checked. Its peers and the load generator share its machine. A *peak* loses at most 0.1%. Latency is one way, through two switches.
The *null forwarder* is the switch's I/O without policy, table or tags. The *roofline* is one UDP send and one receive for each packet, on
as many cores as there are workers. [The benchmark's README](../bench/datapath/README.md) has the method.

Figures marked † are one run of a slightly earlier commit. The comparison with Open vSwitch 3.1 is **not like for like**: it has no GSO, tags or
replicas, it polls its cores, and one process stands for all of its peers.

### Throughput

| Case | Epochwall | Bounds and comparisons | Target |
| --- | --- | --- | --- |
| small packets to 3 peers, 8 workers, peak Mpps | 20.5, 17.1, 17.2 | roofline 60; null forwarder 19.6 | 30: **missed** |
| the same, % of eight times one worker | 68, 59, 50 | | 80: **missed** |
| the same with one worker, peak Mpps | 3.8, 3.6, 4.3 | roofline 7.7; version 0.1.0 5.4, 4.8, 3.8 | |
| one busy VM, 8 workers, peak Mpps | 7.9, 5.4, 6.1, on 4 to 5 cores | roofline 60 | uses several workers: met |
| 512 peers, 8 workers, peak Mpps with p99 under 1 ms | 0.11, 0.14, 0.08 | roofline 1.9; Open vSwitch 1.13† on 8 cores | 1, and 2x Open vSwitch: both **missed** |
| 512 peers at 1 Mpps, p50 / p99 ms | 2.9 / 19, 2.5 / 16, 2.8 / 22 | null forwarder 0.72 / 20; Open vSwitch 0.08 / 0.26† | |
| whole handshakes, 8 workers, peak millions/s | 1.35, 1.30, with a p99 of 0.13 s | roofline 20, for three packets each | 5: **missed** |
| the same with one worker, of 0.6 offered | 0.48 | version 0.1.0 0.60 | |
| TCP through TUN ports, 8 workers, 16 streams between 8 pairs of VMs, Gbit/s | 28.9, 29.0, 28.5; 15.6† without offloads | roofline 122, for 1,400-byte packets without TUN or TCP | 40: **missed** |
| 16 streams between one pair | 21.5, 17.5, 19.6 | | |
| one stream | 9.3, 6.2, 8.9 | roofline 16 | |

With 8 workers, the switch reaches about the null forwarder's rate, so the limit is in its I/O, in which one worker reads each link.
At the peak, the p99 latency is 33 to 42 ms; at 8 Mpps it is 2 to 4 ms. With 512 peers, the latency includes 512 processes that share 16 cores,
and the null forwarder's p99 is no better. One worker was about 25% slower than version 0.1.0 in two runs of three.
[AF_XDP](af-xdp.md) is not offered, because it more than halved the peak to few peers.

### Applications

Requests or transactions per second between two hosts, with 8 workers. The bound is the kernel's VXLAN with nftables conntrack, and the target is 90% of it.

| Program and clients | Epochwall† | Kernel† | Share |
| --- | --- | --- | --- |
| pgbench, 1 | 428 | 679 | 63%: **missed** |
| pgbench, 8 | 3,274 | 4,807 | 68%: **missed** |
| Redis, 1 | 3,768 | 6,976 | 54%: **missed** |
| Redis, 50 | 56,200 | 39,400 | 143% |
| HTTP, 1 | 3,710 | 6,876 | 54%: **missed** |
| HTTP, 64 | 146,000 | 150,900 | 97% |

That run precedes [the last changes to TUN ports](tun-ports.md). After them, pgbench had 632, 434, 422 with one client and 4,187, 3,929, 4,005
with eight. The kernel was not measured beside those runs.

### Latency and idle cost

| At 100,000 packets/s | p50 us | p99 us | Cores | Target for p50 |
| --- | --- | --- | --- | --- |
| 8 workers | 33, 43, 37 | 360, 360, 688 | 2.0 | 80: met |
| one worker | 360 | 852 | 0.5 | 80: **missed** |
| with `busy_poll_microseconds`: 8 workers; one | 41; 35 | 115; 139 | 2.1; 1.0 | Open vSwitch's: **missed** |
| Open vSwitch, to 512 peers† | 25 | 90 | 8.1 | |

The roofline's three sends and receives take 12 us. Several workers [poll while packets are frequent](switch-workers-io.md).
Above 10,000 wake-ups/s a single worker [coalesces](wake-ups.md) them for up to 0.2 ms instead.
On a machine with more switches than cores, it waits up to 2 ms above 1,000 wake-ups/s.

| Measure | Result | Target |
| --- | --- | --- |
| `connect()` between two hosts, p50 / p99 | 0.22 / 0.60 ms | |
| `connect()` within one host, which waits for two holders | 0.35 / 0.85 ms | |
| an idle switch with 20,000 entries and one worker | 0.15% of a core; 23.9 MB resident | version 0.1.0's 0.18%: met; its 19.7 MB: **missed** |
| the same with 8 workers | 0.16% of a core; 33.4 MB resident | |
| an IPv4 entry with its index, or one of its three replicas | 101 bytes, of which 95% returns to the system when entries expire | 128 bytes |

### Switch restarts

`bench/datapath/run.py --suites restart` sends 20,000 packets/s. Each cell has the longest delay of a packet in ms, as the median / maximum of three runs.

| Entries | `node restart` | Killed and started at once | Wiped |
| --- | --- | --- | --- |
| 50,000 | 6.8 / 10 | 22 / 28 (target 50) | 26 / 29 (target 250) |
| 250,000 | 6.8 / 7.9 (target 5: **missed**) | 38 / 40 | 42 / 48 |
| 2M | 6.8 / 7.3 | 185 / 201 | 143 / 143 |

The 27 runs lost 4 packets, all in the wipes of 2M entries: a killed switch loses the packets that it has read. That table is fully restored after 1.7 to 1.8 s.

### In memory

`pipeline_bench`, `store_bench` and `classifier_bench` in `build/benchmarks` use no sockets.

| Case | Result | Target |
| --- | --- | --- |
| the packet path with 50,000 connections | 10.4, 10.2, 10.2 Mpps | 12: **missed** |
| with 250,000 connections | 7.4, 8.4, 8.3 Mpps | |
| with 2M connections | 5.3, 6.4, 5.7 Mpps | |
| whole handshakes, with their replicas | 0.61, 0.61, 0.59 million/s | 1: **missed** |
| changing one address in a group of 100,000 prefixes (shared machine) | 5.2 us | 20 us |
| the same with 1,000,000 prefixes | 7.3 us | 20 us |
| a verdict among 199,800 rules, over 108 arrangements of the rules (shared machine) | median 2.5 us, worst 40 us; about 3,000 us if the index excludes no rule | microseconds |

### A revalidation storm

One edit makes 250,000 entries stale in memory, or 1M with sockets and 8 workers, with 1,000 rules for each VM and a group of 50,000 prefixes. No run lost a packet.
Traffic is Zipf-distributed unless a row says uniform.

| Measure | Result | Target |
| --- | --- | --- |
| in memory: throughput over the next 262,144 packets, % of the steady rate | 75, 76, 73; uniform 69, 68, 68 | 70, for Zipf traffic |
| in memory: the slowest batch of 256 packets, as the median over edits | 0.16, 0.10, 0.15 ms; scanning the table instead takes 29, 29, 30 ms | 1 ms |
| with sockets at 70% of the peak (10 to 11 Mpps): p99.9 latency in ms, before / after the edit | 2.6 / 5.0, 2.4 / 5.2; uniform 3.1 / 6.8, 6.3 / 3.3 | within 2x: **missed** in two runs of four (2.2x) |
| the longest pause in arrivals after those edits, ms | 0.8, 0.4; uniform 0.4, 0.3 | 1 ms: met |
| the same at 50,000 packets/s, before / after the edit | 1.1 / 0.9, 1.3 / 1.1; for an edit of 30,000 prefixes 0.9 / 1.2, 0.8 / 0.9 | 1 ms: **missed**, also without an edit |
| the longest delay of a packet in all of those runs | 4.2 to 8.4 ms; before the edit 3.0 to 8.4 ms, of unknown cause | |

### Beside a flood

```sh
sudo bench/datapath/run.py --suites flood
```

A neighbour sends 10,000 packets/s while another tenant offers up to 46 times what the switch can read, as UDP, SYNs, denied
packets, fragments or 60 KB packets. In one run of each of the 24 cases, the neighbour lost no packet, and its median latency was at most 2.2 ms.

| Case | Neighbour's p99 latency | Target |
| --- | --- | --- |
| a GSO flood within the host | 2.2 ms in each of five runs; 25 ms in one run before [a fix of its likely cause](release-comparison.md#the-onset-of-a-flood) | 5 ms |
| the other 23 cases | 0.9 to 4.1 ms | 5 ms |
| with 8 workers instead of one, and up to 14 times what they can read | 0.5 to 11 ms; the worst is new UDP flows to the host | 5 ms: **missed** in 8 of the 24 cases |

## Commands

`bench/time_commands.py` with `large-tenant.json` has 500 hosts, a tenant of 10,000 VMs and 1.02M connections. These are medians
of three runs on a shared machine.

| Command | ms |
| --- | --- |
| `rule add --dry-run` that cuts every connection | 677 (target 2,000). One of the three runs took 5,092, and warned that some hosts had not answered. |
| `apply --dry-run` of the 1.3 MB export | 686 |
| `status`, `connections --count`, `drops`, `trace` | 73 to 122 |
| `apply --wait`, `rollback --wait` (one run each) | 114 |
| `history` | 236 |
| `export` | 397 |
| `connections --limit 10000` | 327 |

## The release of 0.4.0 on one machine

`baseline`, with the last two versions in alternating runs:

| Measure | [The first baseline](baseline.md), which does not coalesce | 0.3.0 | 0.4.0, encrypted |
| --- | --- | --- | --- |
| enforcement on 100+ hosts, p50 / p99 ms | 19 / 37, 16 / 31, 16 / 29 | 11 / 23, 10 / 19, 9.8 / 22 | 7.8 / 15, 8.2 / 15, 9.1 / 17 |
| of the edit that cuts 1M connections, ms | 29, 21, 14 | 23, 12, 18 | 12, 7.5, 11 |
| acknowledgement, p99 ms | 31, 27, 24 | 16, 13, 15 | 13, 12, 14 |
| forwarding, p50 / p99 ms | 0.4 / 3.1 to 4.1 | 2.3 / 4.6 | 2.3 / 4.6 |
| control-plane cores | 1.4 to 1.5 | 1.6 to 1.7 | 1.6 to 1.7 |
| switches' CPU time for a packet through both, us | 41, 39, 38 | 29, 28, 30 | 31, 32, 33: the target of 16 is [**missed**](datapath-scaling.md#a-packet-in-baseline) |
| switches' resident sizes summed, GiB | 3.6 | 4.1 | 4.7 |

`fleet-2000` ran alternately too, and in the first run of each version the vCPUs waited about 300 s in all for their host. The last two rows are single runs of `bench/region.py --hosts 10000`.

| Measure | 0.3.0 | 0.4.0 | Target |
| --- | --- | --- | --- |
| `fleet-2000`: enforcement on 100+ hosts, ms | 57, 82, 286 in earlier runs | 99 in one run; two were not recorded | 25: **missed** |
| the slowest of its six edits of a group on 720 hosts, ms | 71, 67, 67 | 43, 78, 75 | |
| its switches' cores | 15.7, 14.5, 15.2 | 17.8, 17.2, 17.6 | 7: **missed** |
| their resident sizes summed, GiB | 67, 68, 68 | 73, 72, 72 | 40: **missed** |
| the same with each shared page counted once | 37, 38, 38 | 36, 36, 36 | |
| its allowed packets lost outside faults | 0, 0, 0 | [14](../docs/known-issues.md#floods-and-overload), 0, 0 | none: **missed** |
| the sequencer's share of its thread at 3,000 edits/s | 0.60 | 0.59 | 0.2: **missed** |
| edits/s acknowledged of 15,000 offered | about 10,000 | about 9,000 | all: **missed** |
