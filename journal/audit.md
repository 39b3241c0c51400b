# An independent audit of the guarantees

The simulator and the benchmark were written beside the implementation, so they can share its misunderstandings.
`tests/audit` was written from the README, `docs/` and the list of promises alone, in another language, and had run before
any of the source was read for it. `tests/audit/README.md` has the commands.

## Design

- **Record first, judge later.** VMs log each packet before sending it, and the kernel's time of each receipt. API clients
  log every call. The checker sees only these files and the fault times, so a failure can be judged again.
- **No rule evaluator.** Each VM pair has its own groups and one way of being allowed or denied: an allow rule, an ingress
  or egress deny, an address group, a shared group, a remote group, a rewrite, a migration or a replacement. Its verdict is
  known by construction. Rule matching in general is left to the classifier's property tests.
- **No plan file.** Every machine derives the plan from the seed and the start time, and reads only port numbers from the API.
- **A migrating VM runs on both of its hosts all the time.** That was meant only to avoid copying TCP state between
  machines. It also models the evacuation of an unreachable host, which is how the one fault below was found.

A local run has 6 hosts, 4 tenants on identical addresses and 44 VM pairs. A minute holds about 4,500 writes, 4,500 reads,
45,000 packets that must arrive, 30,000 that must not, and 10 to 15 faults in overlapping rounds.

## Promises and results

66 runs of 100 s, over 54 seeds, on one 32-core machine at a load average of 90 to 210: 1,197 faults, 436,000 writes,
447,000 reads, 4.25M packets that had to arrive and 3.16M that had to be dropped. The last 30 seeds added corrupt files and
faults of 7 s. The procedure for several machines was rehearsed once, on seven network namespaces.

The last packet lost was sent at most 0.38 s after a switch had restarted, 0.82 s after a partition had healed, and 1.47 s
after the end of an outage of all leases. The probes are 0.2 s apart.

| Promise (docs/guarantees.md unless named) | Violation that checks it | Result |
| --- | --- | --- |
| P1: an acknowledged edit is durable | `acknowledged_edit_lost`: each project's history, read at the end | held |
| P1: enforced within 2 s by every reachable host | `allowed_packet_lost` after an allow, `reachable_host_fenced`, `old_binding_used` | held for rules; **failed for migrations**, see below |
| P1: a cut-off host refuses new connections | `cut_off_host_admitted` | held |
| P2, with idle and same-host flows and the server speaking first | `allowed_packet_lost`; `unsent_packet_delivered` for resets | held |
| P3, both directions, also where the opposite direction is allowed | `denied_packet_delivered`, `forbidden_packet_delivered` | held |
| P4; anti-spoofing (api.md) | `wrong_port_delivery`, `spoofed_packet_delivered` | held |
| `wait=enforced` (api.md) | no old verdict once it returns; `wait_returned_early`, `wait_too_long` | held |
| no epoch names two contents | `epoch_reused`, `epoch_out_of_order`, `read_of_unwritten_value` | held |
| reads are never stale, also from an isolated controller | `stale_read` | held |
| a keyed write runs once; a 4xx changes nothing; another project's resource is a 404 (api.md) | `replay_differs`, `unacknowledged_edit_stored`, `unexpected_status` | held |
| delete and re-create in one transaction drops nothing | `allowed_packet_lost` on pairs rewritten 4 times a second | held |
| a denied connection resumes when allowed again | the same, after blocks of up to about 10 s | held |
| a VM inherits no connection with an address | `wrong_port_delivery` on replaced servers | held |
| one control-plane node fails: edits resume in about 1 s, no packet lost | `edits_unavailable` past 1.5 s; no excuse for loss | held, apart from overload (below) |
| no controller or etcd, or no relay majority: traffic continues | no excuse for loss | held, for outages of up to 7 s |
| both at once, or all nodes killed: stall, then resume | loss excused until 2 s after | held |
| one end cut off: flows while allowed; both: stall, then resume | excused only if new, edited meanwhile or cut off at both ends | held |
| switches killed, paused, or one or two with empty, old or corrupt files | loss excused until 2 s after | held |
| migration keeps connections, also when both ends move | `allowed_packet_lost` once the move is enforced | held |
| a connection is backed up from about 100 ms | no excuse from 200 ms, unless three switches fail at once | held |

**Not checked here:** a full etcd (507), the 503 after 5 s, the idle timeouts and the 180 s of a blocked entry, quotas, rate
and size limits, retention, clock drift, backup and restore, key rotation, TUN ports, fragments, and overload. Other
suites cover most of them. Isolation of an etcd member is one-way, since etcd does not bind its outgoing sockets; a pause
stands in for the full cut.
Runs are shorter than 180 s, so the audit missed the expiry fault in [blocked-entries.md](blocked-entries.md).

### On real machines

After the last fix (`14950c3`): 64 hosts on 32 machines, with three more for the control plane, for 80 s. Each control machine
was partitioned or lost power in turn, and then all three lost power at once. Three host machines were partitioned, one lost
power, one had its switches wiped and one had them paused. **No violation**, in 11,392 epochs, 322,811 packets that had to arrive
and 221,364 that had to be dropped. The longest gap in edits while the quorums stood was 0.50 s. An identical run just before
could not be judged, because its API record was not retrieved.

## What failed

**A port kept sending from the host that it had left.** If that host was cut off during the migration, up-to-date peers
delivered its packets long after `wait=enforced` had fenced it, and it delivered packets that it had held. An evacuated VM
thus had two live senders. Verdicts and tenants stayed right, so neither other checker could see it. It showed in 9 of the
first 27 seeds. Such packets now pass the delivery gate at the epoch of their own stamp.

Eight of the nine seeds then passed, and so did 30 new ones. Seed 20 showed a second form: a port moves back to its earlier
host while both are cut off. That host still redirected packets to the one that the port was leaving, which adopted their
fresh stamps. The remedy is not to redirect a packet whose sender knew of the departure. Seed 20 passed with it, but a seed
does not fix how edits and faults interleave, and that run exposed the case for only about 0.2 s, so this is weak evidence.
Four more seeds of 80 s passed after the last fix.

**Three reports of `edits_unavailable` were not the product's.** In one, edits stopped for 1.53 s at a load average of 190 on
32 cores. The calls of that period took 1.7 s although their 0.4 s socket timeout never fired, so the client itself was not
running; the VM recorder stalled for 0.6 s at a time too. In the other two, one etcd member came back with an old or empty
disk while a second was unreachable. `docs/storage.md` says that it then waits for the others, but the checker had counted it
as up after 2 s.
The checker now follows the document, and the same records pass.

## Can the checks fail?

`tests/audit/test_checker.py` doctors a correct record once for each violation, and tests the edges of the excuses. Against
the broken variants, in one to three runs each:

| Variant | Reported as |
| --- | --- |
| `mutant_no_revalidation`, `mutant_no_delivery_gate` | `denied_packet_delivered` |
| `mutant_no_admission_gate`, `draft_no_opening_bit` | `cut_off_host_admitted` |
| `mutant_cross_tenant_delivery` | `wrong_port_delivery` |
| `mutant_drop_on_change`, `mutant_per_half`, `mutant_no_peer_leases`, `mutant_no_stamp_adoption` | `allowed_packet_lost` |
| the other ten | not caught |

The delivery gate's variant needed a seed that cuts off two of four hosts for 4 s; two other seeds missed it. The ten need
interleavings of milliseconds, delayed control messages or a cluster without edits, which the simulator supplies and this
audit does not. So the audit is evidence about real processes, and no substitute for the simulator.

## Review of changes to the other checkers

A check that is changed after a failure needs a second reader. The measure is `docs/guarantees.md`.

| Change | Verdict |
| --- | --- |
| Simulator: keep the relays' log whole when etcd rolls back | As strict: a longer rollback is a stated limit. It left that limit without a test, and moved a random draw, so the failing seed no longer replays the same run. |
| Simulator: `CopyTracker::Update` after each traffic round | As strict. A new flow is registered when it opens instead of 100 ms later. |
| Simulator: end half-open and blocked TCP flows before the idle period | **Not as strict.** Their entries may expire, which waives P2, but silencing them also left P3 and P4 unchecked after the expiry. They now keep sending, with only P2 waived. |
| Simulator: packets held for 1 s after a migration; a repeated SYN to a replaced VM; the SYN-ACK of a reversed tuple after both VMs moved | As strict. A held packet must still arrive, the SYN is judged by the new VM's rules, and a handshake is not yet a connection. |
| Simulator: an old file on any switch excuses a reused UDP tuple | Wider than the document was, which named a correction by the other end that nothing checks. The document now states the wider limit. |
| Unit test: `DroppedPacketsDoNotExtendABlockedEntry` runs 11,000 s for TCP | As strict. The last dropped packet is 550 s before the end, so any extension would leave the entry. |
| Benchmark: a packet-rate limit for each VM pair; a lighter one-machine fleet | Acceptable as other workloads, since the checks are unchanged and overload is a stated limit. The failed runs must be reported beside the passing ones. |

Excuses that are wider than the document:

- The benchmark excused a one-end cut-off for any connection edited at any time in the run, and ended a lease outage with
  the last overlapping fault. Both are narrowed, and its fault workloads still pass.
- The simulator requires a backup only after 300 ms with no switch or link down anywhere, gives up a same-host connection
  when any one other switch is down, and counts the controllers as up only if all are. `tests/audit` judges these as written.

The audit's own change to how it counts an etcd member with an old disk was reviewed separately and follows
`docs/storage.md`.

## What remains

- 45 of 200,000 simulator seeds fail ([simulator.md](simulator.md#open-failures)).
- No run of the whole fleet has been free of lost packets ([fleet.md](fleet.md)).
- No test reaches a rollback of etcd that is longer than the relays' log.
- The code was not read a second time against etcd's, the kernel's and RFC 8926's documentation; only its authors did so.
