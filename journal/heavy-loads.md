# Heavy tenants in the benchmark

## Problem

One tenant within its quotas could stall its neighbours, and no workload showed it: `hostile-tenant` has a small policy
and floods far below a switch's capacity.

## Design

Heavy tenants are outside the scenario. As featured tenants, their 200,000 rules would go through the reference evaluator,
and their floods through the simulated hosts that time the neighbours. So the coordinator creates their policy, and sends
their packets from sockets and threads of its own. The cost is that they need a local cluster and are not judged.

## What the loads showed before the fixes

One run each, on a 32-core machine that was also compiling and running two other loads, so the times are rough. In the
quiet period the neighbours lost nothing, forwarding p99 was 2 to 4 ms, and enforcement p99 15 to 130 ms.

| Load | Loss | Forwarding p99 | Enforcement p99 | Lease lapses | Takeovers |
| --- | --- | --- | --- | --- | --- |
| `unused_group_edits` | 4.2% | 7.9 s | 3 s | 1 | 0 |
| `group_rule_syns` | 25% | 21 s | 3 s | 0 | 0 |
| `group_rule_edits` | 11% | 12 s | 3 s | 0 | 0 |
| `group_rule_dry_runs` | 39% | 13 s | 3 s | 1 | 0 |
| `syn_flood` | 1.0% | 0.85 s | 3 s | 0 | 0 |
| `sorted_lists` | 0 | 3 ms | 1.6 s | 0 | 8 |
| `port_filters` | 0 | 3 ms | 3 s | 0 | 15 |
| `network_state_edits` | 0 | 5 ms | 0.75 s | 0 | 2 |
| `group_deletions` | 0 | 5 ms | 1.5 s | 0 | 5 |
| `large_diffs` | 0 | 4 ms | 0.68 s | 0 | 2 |
| `bulk_address_edits` | 0 | 4 ms | 0.42 s | 0 | 0 |
| `bulk_rule_edits` | 0 | 5 ms | 0.21 s | 0 | 0 |
| `inbound_flood`, 2 VMs, batches of 64, for 4 s | 3.7% | 82 ms | 1.2 s | 0 | 0 |
| `outbound_flood`, the same | 5.9% | 115 ms | 1.4 s | 0 | 0 |
| `first_bindings`, without address pairs | 0 | 4 ms | 0.86 s | 0 | 0 |
| all at once, with unbatched floods | 43% | 9.4 s | 3 s | 6 | 42 |

Probes follow an edit for 3 s, so that figure is a lower bound. The forty large tenants took 1,478 MiB, and a restart
interrupted them for 3.8 s.

## What failed

- Two VMs that send single datagrams reached 296,000 packets/s, and batches of 8 reached 2.5M. Neither caused loss. Batches
  of 64 reached 9M, of which the switch delivered 3.7M to 4.8M. The workload therefore uses three such VMs.
- Edits were first assigned to a period by their submission. An allow just before a load then lost probes to it, and the
  quiet p99 read 3 s, so the ratio looked perfect. They now count where they end.
- Without address pairs, a first binding added only 520 MiB to the switch. Its ports now have 64 each.
