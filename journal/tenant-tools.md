# Tenant tools: asking the switches

## Problem

`trace`, `connections`, `drops`, hit counters and dry runs need data that only switches have, from up to 2,000 of them,
without stalling forwarding, delaying other tenants' edits or showing one tenant another's traffic.

## Design

The active controller sends one query through the relays to the hosts that hold the tenant, and merges the answers.
Nothing is collected ahead of time: streaming 20M entries to a central store would cost more than the rest of the
control plane. For a dry run the *edit* travels, not the connections: each switch applies it to a copy of the policy.

- A listing first asks every host for a small share of the limit, and then only the hosts that have more. Asking each of
  500 hosts for the whole limit would move up to 500 times the response through the controller.
- `apply` computes its differences in the client and sends an ordinary transaction, so the server has one write path. The
  price: a rule that someone adds between the read and the commit survives until the next `apply`.
- A rule in a policy file covers both IP versions unless a field selects one. With Neutron's default of IPv4, a deny rule
  would silently leave IPv6 open.

## Timings

`bench/time_commands.py`, medians of five (edits: one run) in ms, including about 27 ms of process start, on a 32-vCPU VM that was
busy with other work. Large is `bench/workloads/large-tenant.json`: 500 hosts and a tenant with 10,000 VMs, 1,000 rules
per VM, a 50,000-prefix group and 1,016,790 connections.

| Command | 4 hosts | Large |
| --- | --- | --- |
| `status` | 63 | 85 |
| `connections --count` | 45 | 93 |
| `connections --limit 10000` | 77 | 445 |
| `trace` | 65 | 110 |
| `drops` | 48 | 96 |
| `rule list --hits` | 75 | 169 |
| dry run that cuts every connection | 62 | 832 |
| `export` | 76 | 409 |
| `apply --dry-run` of that export (1.3 MB), with no changes | 83 | 573 |
| `apply --wait`, 100 rules | 101 | 137 |
| `history` | 78 | 301 |
| `rollback --wait` | 102 | 152 |

In an earlier run at a load average of 150, one of three large dry runs got no answer from 7 of the 500 hosts within the
5 s timeout, and said so. The cause was not found, and it did not recur in five more.

## The slowest command was not the problem

The dry run is slowest because 500 switches on one machine each rebuild the tenant's policy; on a real fleet they do so in
parallel. The harmful one was `connections --limit 10000`, whose JSON was built in one piece on the thread that sequences
edits. With four clients of one tenant repeating it (64 hosts, 10,000 VMs), another tenant's edits took, in ms, over
three alternating runs:

| Version | p50 | p90 | p99 |
| --- | --- | --- | --- |
| no listings | 8-10 | 12-17 | 19-38 |
| in one piece | 12, 11, 97 | 391, 422, 287 | 706, 781, 596 |
| slices of 50 records, and 5% of the thread per project | 9, 8, 9 | 15, 16, 17 | 44, 51, 52 |

The two changes were measured only together. The limit charges measured thread CPU time, so no cost model can go stale.
Parsing the switches' answers and copying the response are still done in one piece.

## Input files

AWS output is parsed as YAML, which contains JSON, because that gives line numbers and also reads `--output yaml`.
The known cost is that yaml-cpp refuses a JSON surrogate-pair escape, naming the line.
