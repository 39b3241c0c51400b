# The untraced losses and stalls

K13, K20, K29, K30 and K38 of the [earlier faults](earlier-bugs.md) were results of single runs that nobody had explained. A developer (a model) repeated them
at 55e0bae, most with K30's new fix, on 5 cores of a machine that others were using. The records of the original runs were not available, so a cause below is that of the repetition.

Besides the commands shown, scripts that were not kept read every node's `/proc/PID/schedstat` every 0.1 s, and the switches' counters every 0.5 or 1 s. A *busy loop* is a
process in a session of its own, so the kernel gives it as much CPU time as a whole daemon. etcd's waits are summed over its threads.

## K20: overloaded CPUs

### Without faults

`epochwall bench` ran `rolling-restart.json` without its faults and events, with 8 hosts and a tenth of the load. For 14 s some nodes shared one core with 100 busy loops.

| Starved nodes | Workers | Longest wait of a main thread, s | Longest delay of a packet, s | Lapses of leases | Missing packets | Counted drops |
| --- | --- | --- | --- | --- | --- | --- |
| all relays | 1 | 0.4 | 0.04 | 0 | 0 | 0 |
| one switch | 1 | 0.4 | 0.8 | 0 | 0 | 0 |
| two switches | 1 | 0.4 | 0.9 | 0 | 0 | 0 |
| two switches | 4 | 1.7 | 10.7 | 6 | 4,397 | 4,400 |
| the same again | 4 | 1.8 | 6.7 | 6 | 2,245 | 2,246 |
| the same with 0.2.0 | 4 | 1.7 | 7.4 | 3 | 1,422 | 1,423 |

*Missing* is the report's `lost_from_count` plus `deniable_loss_count` minus `policy_drop_count`. All drops but one were `lease_expired` or `admission_closed`. So no loss was
uncounted, and packets were lost only in runs where a lease of 1.8 s lapsed. P1 and P3 forbid forwarding then.

Several workers make starvation worse. They divide the switch's CPU time, so each waits four times as long, and [one that is descheduled stalls the others](switch-workers.md).

A fifth to a half of those drops were frames whose lease expired between the gate and the send. They are dropped at once, whereas a packet before the gate waits
250 ms for a lease. I did not change that: they would have to return to the hold queue in order, and would gain only from a lapse of under 250 ms.

### The audit

```sh
python3 -m tests.audit local DIR --duration 130 --seed 713 --up-options='--workers 4'
python3 -m tests.audit local DIR --duration 130 --seed 710 --faults restarts --neighbour-flows 2000000 --up-options='--workers 4'
```

The nodes had 2 cores. In the first three runs they shared them with the recorder and 8 busy loops, and in the others with 16 busy loops.

| Seed, workers | Result | Cause |
| --- | --- | --- |
| 710, 4 | 69 packets lost | All were opens or SYN-ACKs of host 0, whose switch counted 75 as `holder_timeout`. In 22 s its main thread ran for 0.7 s and waited for 17.9. |
| 713, 4 | no edit for 4.2 s after two etcd disks were wiped; 14 packets lost and **54 denied ones delivered** | The remaining member ran for 1 s and waited for 41. The packets are the recorder's fault, below. |
| 710, 1 | 19 lost and **86 denied ones delivered** | Those and 8 losses are the recorder's. The other 11 were host 0's after its wipe, while it counted `restore_timeout`. |
| 713, 4 | no edit for 1.5, 5.8 and 1.6 s; no loss | In the second gap each etcd member ran for 0.5 s and waited for about 40. The others are alike. No disk sync took 0.1 s. |
| 710, 1 | 5,430 lost | Switches 0 and 1 carried the neighbour's flood with 8% of a core each. 5,167 losses followed host 0's wipe, beside its `restore_timeout`, and 247 followed kills of switch 1, beside that and `holder_timeout`. The other 16 are below. |

The counters here include the neighbour's packets and denied ones, so they agree in time and place, but do not account for single packets.

**Holders are replaced although they are only slow.** A holder counts as silent after 240 ms. During those 16 losses, host 0's holders changed seven times in 4.2 s, and each new one needs
the neighbour's million entries. Same-host opens and reused 5-tuples [wait](../docs/connections.md#what-waits) for holders, here for up to 3 s, although other packets took about 50 ms.
Two were counted as `holder_timeout`. When the wait ended, `no_connection` rose by about 20 more than usual, which fits SYN-ACKs that a later handshake had replaced.

**This remains open,** after [one attempt](bugs/slow-holders-replaced-repeatedly.md). After a wipe, a packet also needs several round trips within 2 s.
I did not find which message the small tenants' restores lacked for 9 s after the wipe.
All tenants' peer messages share one queue, and a holder's answer counts for under 2 s, so the neighbour's restore may have starved theirs. That has no short test: the in-memory fleet has no CPU to overload.

**A starved recorder reports false violations.** It stalled for up to 4.4 s. Every denied packet that was delivered was on the UDP 5-tuple that the audit deletes and then opens in reverse. The old flow
must end 1 s before the deletion, but the recorder was still sending it from 0.3 s before the deletion began until 0.7 s after. Such a datagram opens the flow again, and the checker knew only the planned end.
With the recorder on cores of its own, neither seed delivered a denied packet, under twice the overload. The checker now excuses a datagram that the recorder's log does not show to have left before the deletion began, and the tuple's next flow.
In the record of a failed `test_promises_hold_under_seeded_faults`, with a stall of 3.5 s, that explains every violation.

## K30: a large dry run's unanswered hosts

`large-tenant.json` was cut to 150 hosts and 330,000 connections, and ran on 3 cores, which it kept 70% busy. The tenant repeated
`epochwall rule add GROUP --egress --action deny --priority 0 --dry-run`.

| Version | Dry runs | With a host that gave no answer | With a host that only its peers missed | Lowest count, of 304,428 |
| --- | --- | --- | --- | --- |
| 0.2.0 | 25 | 20, with up to 21 hosts | | 259,099 |
| 55e0bae | 16 | 0 | 15, with up to 117 hosts | 304,428, once all were open |
| with [longer timeouts for peers](bugs/listing-reports-slow-peers.md) | 29 | 1, with one host | 2, with one each | 302,635 |

The dry run starves the relays, so switches change relay, and 0.2.0 [lost their queries](bugs/tools-query-lost-at-relay-change.md). In the 12 dry runs for which I read the logs, all 91
unanswered hosts had changed relay meanwhile, as had a third of all hosts. That was fixed already. The second row is a new bug.

In the last row's incomplete dry run the median switch waited 4.8 s for a core, and the timeout is 5 s. No switch used over 0.2 s of CPU time in any dry run.
The cheapest one under load took 2.1 s of CPU time on all switches, against 0.6 with 0.2.0, which does not ask the peers. So in two of three runs of the current code, leases lapsed, and 35 and 70 packets
were lost, all counted as `lease_expired`. 0.2.0 lost none in two.

**Why it takes three times the CPU time.** These are four dry runs each, on 60 hosts with 122,465 connections, in seconds on all switches, less their idle use.

| The rule would end | 0.2.0 | 59348c8 |
| --- | --- | --- |
| no connection | 0.16 to 0.17, and 0.35 in one that took 5 s | 0.22 to 0.28 |
| every connection | 0.14 to 0.23 | 0.42 to 0.51 |

For a connection that would end, 0.2.0 computed one verdict, at the initiator. Now both ends compute two, for the edited and the current policy, and the responder asks the initiator's switch whether it
lists the connection. That makes the count right when an entry is lost or an edit is concurrent. `perf` shows no new hot spot: the rule search has about 25%, the kernel 16% and table lookups 7%.
I changed nothing. Reusing the entry's verdict for the current policy would save half of the searches, which I estimate at under a fifth of the total.

## K38: documented times that runs missed

| `rolling-restart.json` | Lost packets | Slowest edit |
| --- | --- | --- |
| at a fifth of its rates, on tmpfs | 0 of 1.2M | 24 ms |
| unchanged, under `chrt -r 1` | 0 of 4.0M | 414 ms |
| unchanged, on tmpfs, beside 60 busy loops | 265,584 of 3.4M | 59 s |

I did not trace the second run's slow edits. Its 73 nodes shared the 5 cores in real-time slices.
In the last run the switches counted 389,041 drops, of denied packets too: 345,150 as `lease_expired`, 27,086 as `receive_overflow` and 16,805 as `admission_closed`. It gave no wrong verdict.
So restarts lost nothing by themselves. The 5,794 packets of [run 44](fleet.md#restarts-and-faults-on-63-machines) were lost 4 to 8 s after the last restart, from a machine
whose interface dropped 5,951. One machine cannot repeat that.

With the first row's load, each relay was isolated twice. The slowest of 2,290 enforcements took 60 ms, so the 184 ms did not recur.

Deleting a group that 99,000 rules name took 4.4, 3.4 and 3.4 s on 2 cores. It is ten epochs, and 2.5 to 3.2 s of the controller's CPU time, so it is work and no stall. The manual's
"about a second" is for one epoch, and it now gives this time too.

## K29: single stalls

| Original | Repetition | Result |
| --- | --- | --- |
| edits of 540 to 1,164 ms at a failover | `chrt -r 1 bench/control_plane.py failover`, its six faults five times | The slowest edits took 52 to 282 ms. |
| 1,051 ms after creating 27,000 ports | `edit_load_bench` for 30 s after as many, three times, at that priority | 276, 65 and 70 ms. Only in the first did another process's `fdatasync` take over 50 ms, namely 176. |
| 906 ms at a switch's restart | the 32 restarts of K38's first row | No packet took over 45 ms. |
| packets missing after 4 of 18 wipes | `restart_under_load` of `bench/datapath`, 9 times each with 250,000 and 2M entries | 1 of 713,000 packets was lost, and none took over 352 ms. |
| | the same, but the switch is paused before the load, so that it is killed without packets | None was lost. So that packet was presumably one that the killed switch had read. |

A takeover without a fault did recur, while K30's dry runs saturated the cores. I have no scheduling data for it. A standby cannot tell a starved controller from a paused one.
The overloaded audit shows that a starved etcd gives stalls like the others. The originals were as rare as 1 in 80, so these runs do not exclude another cause.

## K13: the run at full size

`machines-2000-full.json` was cut to 40 hosts, 615,000 connections and 225 s, with a third of each host's packet rate. It kept the migrations, the flood, the heavy loads and every kind of fault,
but had no leaves, and killed nodes in place of machines. It passed: none of 11.3M packets that had to arrive was lost, and the last loss came 0.26 s after the partition healed.

That is a fiftieth of the fleet, and has no network. It neither supports nor refutes the [suspicion](fleet.md#run-22) that the machines' network lost the 62,049 packets.
