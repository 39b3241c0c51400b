# An independent audit of the guarantees

The simulator and the benchmark were written beside the implementation, so they can share its misunderstandings.
`tests/audit` was written from the README, `docs/` and the list of promises alone, in another language.
`tests/audit/README.md` has the commands.
This file also records the reading of the code against what it relies on, and the review of changes to other tests.
The first section is the latest audit. The next two are those of handovers and of the replicated connection state. The rest, from [Design](#design) on, is that of 0.1.0.

## The audit of 0.4.0

By a tester (a model) who wrote none of the product. [promises.md](../tests/audit/promises.md) lists the promises.

### New features on real processes

These were scripts outside the repository, on three cores of a busy machine.

| Feature | Test | Result |
| --- | --- | --- |
| Updates during a stalled shard (05e66285) | 42 pauses of a worker with ptrace, most inside a shard's lock, during edits, migrations, drains and new tenants; 678,000 packets; freed memory overwritten | No crash, lapse, denied packet or wrong port. **One run dropped 328 allowed packets** of the backlog; f34005be leaves only the paused worker's own batch. |
| Missed announcements (454ec6df) | four tenants with the same ten shared addresses; an owner has them on its device, on `lo`, or not at all | After a wipe, only the two tenants whose owner lacked them got claims, within 4 s. |
| The upgrade window (12cd491f) | a migration just after the upgrade, then a standby's switch is killed | TCP opens reach the active owner. New UDP flows and pings to that address are dropped, [as documented](../docs/connections.md#after-an-upgrade-from-030); without an upgrade they pass. |
| Flow logs (032db3da) | 24 connections and 9 edits during each of 7 faults and migrations; 60 bad or foreign requests; a flood of 180,000 denials | Counts and epochs were exact, and records plus omissions were 180,000. **A cut during a wipe or an evacuation had no record,** which is fixed. |
| Limits and usage (fc837e10) | 16 attempts to lift an imposed limit; bad input; counts through faults | None gained a packet, and counts were exact. A pause longer than the burst drops conforming packets. |
| Leaves (cb4ba907, 6a6e0312) | 32 rounds of edits of up to 20,000 addresses and migrations, while a relay, leaf or switch failed, also one way | All 43,200 probes had the right verdict, and no lease lapsed. |
| Congestion control (1db331f4) | UDP opens on 100 ports for 3 s, at a round trip of 10 ms with random loss of peer messages; both ends wiped 140 ms later | **Entries up to 2.5 s old were lost:** see below. |

| Loss | Opens/s | Entries lost before 1db331f4 | After it |
| --- | --- | --- | --- |
| 1% | 25,000 | 0 of 75,000 | 0 |
| 2% | 25,000 | 0 of 75,000 | 16,009 |
| 5% | 10,000 | 0 of 30,000, twice | 16 and 427 |
| 20% | 2,000 | 0 of 6,000, twice | 104 and 765 |
| 20% | 10,000 | 0 of 30,000 | 19,111 |

The audit could not have found that, because its network loses nothing. After d762e174 none is lost in six cases, up to 30% loss, a round trip of 30 ms or 25,000 opens a second.
The replicas are complete again 5 to 21 s after the wipe, against 1 to 5 s before congestion control.

Prepared migrations (3721b44c) held on 9 hosts: conditional and keyed races, 400 concurrent migrations of one port, moves to and from a dead host, and six transactions of 1,000 migrations with wipes.
So did four handovers while a worker was paused in an outdated shard.

### Runs

All ran on one machine, on three or four cores each, at load averages of 30 to 300. They have 6 hosts unless noted. The shares are of the packets that bound VMs sent, and the first two omit external ones.
The code of the last three commits differs only in the flow records of an unbinding, and in the path of a QoS policy's tags.

| Code | Seed, seconds | Workload | Had to arrive | Had to be dropped | Excused | Result |
| --- | --- | --- | --- | --- | --- | --- |
| `05e66285` | 901, 100 | paused workers | 36% | 32% | 7.6% | passed |
| `e5de42ab` | 902, 130 | paused workers, gateways, Ethernet | 30% | 30% | 3.7% | passed |
| | 903, 115 | upgrade | 53% | 34% | 0.0% | passed |
| `6a6e0312` | 904, 130 | restarts, leaves | 51% | 34% | 2.3% | **6 SYNs lost** (1) |
| `6116e206` | 905, 115 | flow logs, Ethernet | 42% | 34% | 5.1% | passed |
| `2babaf43` | 906, 115 | flow logs, 9 hosts | 41% | 31% | 7.7% | passed |
| `be5ba101` | 911, 115 | flow logs, Ethernet | 46% | 27% | 5.9% | passed |
| | 904, 130 | restarts, leaves | 49% | 30% | 3.0% | **10 packets lost** (2) |
| | 904, 130 | the same, on cores of its own | 51% | 33% | 2.1% | passed |
| | 912, 230 | gateways, flow logs, faults of hosts | 45% | 35% | 2.0% | passed |
| | 913, 130 | upgrade | 55% | 35% | 0.5% | **7 datagrams lost** (3) |
| | 914, 230 | clock steps, 9 hosts | 46% | 39% | 1.4% | passed |
| | 915, 130 | paused workers, flow logs | 33% | 32% | 4.4% | **208 forbidden datagrams** (4), **a changed packet** (5) |
| | 916, 130 | restarts, 2M entries | 47% | 36% | 2.6% | passed |
| `9b6890b4` | 921, 130 | gateways, Ethernet, flow logs | 35% | 33% | 5.8% | passed |
| | 922, 130 | upgrade | 47% | 37% | 4.4% | passed |
| | 924, 130 | restarts, leaves, 4 workers | 47% | 37% | 2.5% | passed |
| | 925, 230 | clock steps, flow logs, 9 hosts | 47% | 37% | 2.2% | **damaged flow records** (6) |
| | 927, 115 | flood | 38% | 30% | 9.2% | passed |
| `748ddb44` | 915, 130 | as above, with (4) and (5) corrected | 37% | 32% | 2.9% | passed |
| | 931, 115 | flow logs, Ethernet | 40% | 33% | 9.1% | passed |

Of the 16.1M packets of the last 15 runs, **3.2% needed an excuse.** That includes about 35,000 denied packets (0.2%) that passed when every copy of their entry may have been wiped.

1. **An error of the audit.** Both leaves were cut off when a switch restarted, so its SYNs waited 1 s for a lease, and a deny was committed meanwhile. The other 97 arrived.
2. **A starved recorder.** It shared three cores with the bug scripts, and sent 2,708 packets up to 9.7 s after it had dated them, when every switch was dead. The check of claims does not allow for that, and was left so.
3. **Open: the wait in the upgrade window.** A standby's switch was down, and new UDP flows to the active owner waited for it. The manual describes that wait, but the table of failures does not allow it.
   It is a [known issue](../docs/known-issues.md#shared-addresses), and the audit does not excuse it.
4. **A fault that outlasted the audit's assumptions.** A worker's pause lasted 16 s instead of at most 7, probably because it stopped the control thread in a blocking lock. Four servers' denied datagrams waited in its sockets until
   their clients had opened allowed flows on the same tuples, and then passed as replies. No switch can tell them from replies. The burst also overflowed a recorder's socket.
5. **An error of the audit.** It expected a routed header's checksum to be 0xFFFF. The switch wrote 0, as RFC 1624 requires.
6. **Open: flow records have no checksum.** The fault `corrupt_files` flipped bits in five switches' files, and the API returned such lines, one with the address `10.0.5.:`. The checker stopped at a missing field.
   Without its flow records, the same record has no violation of a packet or an edit.

**The scripts of the 131 earlier bugs** all held at `be5ba101` and at `9b6890b4`. At `05e66285` five needed a second run: three lacked a program, one got a 503 in its set-up, and the restore of 44,000 ports
lost packets while its switch ran for 6.8 s and waited 18.9 s for a core.

**Not checked by the audit:** QoS limits, loss or delay in the underlay, and real machines. With the default faults, `missing_flow_record` judges only 1 to 3 edits in a run; with `--faults hosts` or `workers`, 101 to 358.

## Handovers, deletions and workers

### Claims that were added

| Claim | Check |
| --- | --- |
| a killed switch that starts within 2 s loses only what it had read | such a kill used to excuse every loss until 2 s after it; now only packets sent before the process exited |
| `node restart` loses no packet; a failed leaf stops no connection | `--faults restarts`; neither excuses anything |
| a deleted TCP connection passes nothing more | each tenant deletes live connections within 60 ms of each round of faults: `deleted_connection_passed` |
| a deleted UDP flow's tuple is judged as new | it is reopened in the opposite direction. If the deletion was incomplete or overlapped a fault, all of the next flow's packets count as excused. |
| fragments and ICMP errors follow their connection's verdict | one flow of each kind on every pair; each fragment is judged alone |
| no stray RST or FIN ends a connection | one with a wrong sequence number, then 40 s of silence |
| a simultaneous open completes | on pairs that always allow both directions |
| several workers change no verdict | `--up-options='--workers 4'`; the switches' metrics showed packets on all four |

The new flows are drawn after the old ones, so a seed keeps its faults. On several machines the recorders now measure the clients' clock themselves,
and a power loss may truncate their logs.

Two checks were narrowed:

- `cut_off_host_admitted` exempts a segment only if it is no SYN or SYN-ACK, other hosts have already passed its connection's SYN-ACK, the tuple had a handshake before the host had to refuse,
  and the host is not wiped. The record of seed 606 then passes with every other count unchanged. The change had a second reader.
- `holders_abandoned` accepts a short list while the other switches are down. With five of six killed, the survivor delisted all holders for a waiting packet (702). That is deliberate, and now documented:
  otherwise one dead switch of two would block same-host opens for 10 minutes. A wipe of the survivor in that time loses its entries.

**Not checked:** delisting by the operator or after 10 minutes, virtual addresses, TUN ports, duplicates and loss in the underlay, quotas, clock drift, backup and restore, and key rotation.
Other faults than the two above still excuse loss until 2 s after their end.

### Runs before the last fixes

All but 9001 ran on one 32-core machine at load averages of 13 to 180, with 6 hosts. The shares are of the packets that bound VMs sent.

| Code | Seed, seconds | Workload | Had to arrive | Had to be dropped | Excused | Result |
| --- | --- | --- | --- | --- | --- | --- |
| `211c4b3` | 701, 100 | | 47% | 36% | 3.2% | passed |
| | 702, 100 | restarts, leaves | 52% | 35% | 2.6% | **29 opens lost** (1); no holders listed (above) |
| | 703, 90 | a deployment on 9 network namespaces | 60% | 30% | 0.6% | **107 packets of a deleted connection passed** (2); one torn log entry was misread, an error of the checker |
| | 704, 120 | restarts | 50% | 36% | 3.5% | passed |
| `0e04dc3` | 601, 230 | clock steps | 46% | 36% | 2.0% | passed |
| | 605, 100 | | 48% | 31% | 5.0% | passed |
| | 606, 150 | | 42% | 35% | 6.6% | **106 packets of deleted connections passed** (2) |
| `a0ee9fc` | 702, 100 | restarts, leaves | 53% | 35% | 2.1% | passed |
| | 705, 130 | restarts, leaves | 55% | 36% | 0.5% | **2,319 packets lost** (1) |
| | 706, 130 | upgrade | 50% | 31% | 3.7% | **failed before the upgrade** (4) |
| `cedee3c` | 706, 130 | upgrade, changed as in (4) | 50% | 31% | 3.9% | passed |
| | 707, 130 | 2M entries | 53% | 34% | 1.6% | passed |
| | 708, 130 | restarts, flood | 52% | 33% | 2.1% | passed |
| `597da13` | 606, 150 | | 43% | 34% | 6.8% | passed |
| | 705, 130 | restarts, leaves | 54% | 35% | 0.5% | **26 SYNs lost** (1) |
| | 709, 130 | 9 hosts | 52% | 34% | 1.7% | passed |
| | 710, 130 | restarts, 2M entries | 54% | 37% | 0.2% | **14 packets lost** (3) |
| `36f5b24` | 9001, 150 | **10 real machines** | 51% | 35% | 1.3% | passed |
| `66631db` | 711, 130 | restarts, leaves | 49% | 34% | 4.0% | passed, with the excuse of (1) available |
| | 712, 130 | leaves | 49% | 36% | 3.4% | the same |
| `ee4ad5e` | 705, 130 | restarts, leaves | 55% | 35% | 0.6% | passed |
| | 710, 130 | restarts, 2M entries | 52% | 36% | 0.3% | **6 packets lost** (3) |
| `e26f10e` | 710, 130 | the same, 4 workers | 49% | 35% | 1.1% | **33 packets lost; no edit for 2.0 and 1.7 s** (5) |
| | 713, 130 | 4 workers | 40% | 33% | 5.2% | **no edit for 2.0 s** (5) |
| | 714, 115 | restarts, leaves, flood, 2 workers | 47% | 36% | 3.4% | passed |
| | 715, 115 | 3 workers | 42% | 32% | 6.1% | passed |

On the real machines four hosts lost power, two of them at once, and so did one and then all three control machines. There were two partitions, a pause and a handover of every switch.
Their faults were timed only to about 0.5 s, so they do not cover the milliseconds after an open. That run had one worker in each switch.

1. **A restarted switch waited only 250 ms for its first lease.** With its first leaf or relay silent, that takes 410 ms, so it dropped what its keeper had held. It took three fixes: for opens, for established packets, and
   for SYNs on a tuple with an entry. The last case was briefly documented and excused instead; that excuse is gone.
2. **A deletion could answer that it was complete while the connection lived on.** The new host of a migrating port answered before it had applied the move, and the old one after (`d0850c2` fixes it).
   Reading that code showed a second cause, which the in-memory fleet confirmed: the answer did not wait for the holders, so a silent one returned the entry after a wipe (`d72948d`).
3. **A switch that was killed while cut off lost queued packets.** Their stamps were older than its first lease from a peer, and once it had adopted such a stamp it asked for no newer verdict.
   The first fix left out connections that need both orientations.
4. **0.1.0 has no call to delete connections, and drops a SYN-ACK of a simultaneous open.** The upgrade workload now starts both after its first 40 s.
5. **Overload,** at load averages of 100 to 180. The lost packets were handshakes on host 0, whose main thread ran for 0.11 s and waited 2.1 s for a core in those 3 s. The log has no control-plane process,
   so for the gaps in edits that cause is only presumed.

### The final runs

Load averages were 11 to 95. No check was changed for these runs.

| Code | Seed, seconds | Workers | Workload | Had to arrive | Had to be dropped | Excused | Result |
| --- | --- | --- | --- | --- | --- | --- | --- |
| `d0fca16` | 716, 115 | 8 | | 48% | 37% | 2.3% | passed |
| | 717, 115 | default | upgrade | 52% | 35% | 3.5% | passed |
| `88b48b8` | 601, 230 | 2 | clock steps | 46% | 36% | 2.5% | passed |
| | 605, 100 | 1 | | 49% | 31% | 4.5% | passed |
| | 606, 150 | 1 | | 44% | 34% | 6.4% | passed |
| | 703, 90 | 2 | a deployment on 9 network namespaces | 60% | 30% | 0.6% | passed |
| | 705, 130 | 1 | restarts, leaves | 53% | 35% | 0.7% | passed |
| | 710, 130 | 4 | restarts, 2M entries | 52% | 37% | 0.4% | passed |
| | 713, 130 | 4 | | 44% | 34% | 4.8% | passed |
| | 801, 115 | default | upgrade | 52% | 33% | 3.1% | **461 packets lost, 1,756 denied packets passed** (6) |
| | 802, 130 | 8 | 2M entries | 40% | 35% | 7.7% | passed |
| | 803, 100 | 4 | flood | 54% | 31% | 2.6% | passed |
| `fd799db` | 605, 100 | 1 | | 48% | 31% | 4.4% | **holders abandoned** (7) |
| | 705, 130 | 2 | restarts, leaves | 55% | 35% | 1.0% | passed |
| | 804, 100 | 4 | | 51% | 35% | 3.1% | passed |
| `5083bbb` | 801, 115 | default | upgrade | 51% | 33% | 3.1% | passed |
| | 801, 60, twice | default | upgrade | 54% | 29% | 6.0% | passed |

Of the 12.4M packets at `88b48b8` and `fd799db`, **3.3% needed an excuse.** That includes 15,571 denied datagrams (0.13%) that passed under limits 1 and 4, all in the two runs that wiped every switch.
Of the judged packets, 3,108 followed the loss of a table within 10 ms of their open, 6,449 a move from a host that was still down or cut off, and 5,734 a UDP denial of 180 s; 10,783 were stray SYNs.

6. **The upgrade discarded the entries of a port that had migrated while its switch was stopped.** Both VMs of a pair moved in those 60 ms. Five TCP connections ended, and six denied UDP flows reopened in reverse.
   `5083bbb` fixes it. The three repeats had no migration in that interval, so they prove nothing about it. A temporary change to the audit therefore kept the switches stopped for 3 s, in runs of 42 s:
   `88b48b8` then lost 544 packets and passed 724 denied ones with seed 801, and `5083bbb` passed with 801 and 805.
7. **Open: a host that loses two holders at once can briefly list only one.** Just after the controllers had returned, it delisted both before it had listed the two available replacements. One poll saw that, so it lasted
   under 0.4 s. No packet was lost. The cause was not traced, and the same seed passed twice on earlier commits.

### Changes to other tests

| Change | Verdict |
| --- | --- |
| `4cea157`: two tests of the benchmark get an outage of 2.5 s | As strict. With the old timing only the assertions that something was lost fail; 844 and 824 packets are lost now. The excused period reached the run's end before too. |
| Oracle: a RST must match in 32 bits; an expiry needs its full timeout; reversals are required while a change of holders is uncommitted; replicas are scanned at every step | Stricter. |
| Oracle: a relisted holder is not complete; a deleted port's entry may be abandoned; a former binding's table may delete an entry after an opposite SYN-ACK | They follow the specification. |
| Oracle: an exchange is required only if its lost messages leave time for it; a preload may stall without a relay majority; packets may wait for a first lease; a paused worker's batch may be lost | Laxer, for liveness only, and each needs an injected fault. In 600 seeds the first two changed the share that must arrive from 28.5 to 28.2% (`default`) and from 17.9 to 17.8% (`recovery`), together with that commit's product fixes. |
| Oracle: a sender whose lookup expired its entry has none | The only change to a safety check. It is exactly limit 2. |
| A full last page has a next link; a restore keeps connections only on request | As strict: the same assertions behind the new option, and new tests of the defaults. |
| The checkpoint tests count the policy's chunks, and wait for the history | As strict: an exact count of keys, and the same rows within the same time. |
| The leaves' fault tests turn hedging off | As strict. They also pass with it on. |
| The benchmark proves loss by captures, and its tests of counts were replaced | Stricter: exactly the dropped packet must be the violation. |

The [loss accounting](loss-accounting.md) was run against nine broken switches, with 5% loss on every path. They dropped two packets each, silently or as a denial; or one in 200 as a denial, as a forgery, before the receiver's counter
or at delivery; or reported a send that they had skipped; or sent to a wrong port or a wrong switch. All nine failed the run. The two denials passed once when they came earlier, probably in the set-up, which is not judged.
The drop before the counter had passed the older proof by counts. Packets misrouted to an isolated switch counted as lost in the underlay, and only the comparison with the switches' counts objected. `4692bb4` closes that, by reading.

## Replicated connection state

### What changed in the audit

The claims are those in [the table below](#promises-and-results), less the two on matching copies and on fleets of 100 hosts, and these:

| Claim | Check |
| --- | --- |
| the opener sent the SYN that was answered | unanswered SYNs from either side at a live connection's sequence number, each judged as an open of its own |
| no single failure, at any instant, ends a connection; a same-host one is on two holders first | every pair opens four connections within 60 ms, and two thirds of the fault rounds are aimed there |
| a denied flow stays blocked while a VM sends; timeouts are minimums | one denial lasts nearly the whole run; flows idle for 170 s (UDP) and 200 s (TCP) |
| a port may leave a dead or cut-off host | only the bound hosts' faults excuse loss |
| a cut-off end follows edits and moves that only its peer knows | the excuse for an edit during a cut-off is gone |
| the table of waits; any three switches may be wiped | the holders are polled from `GET /v1/hosts`, and only their faults count |
| a holder is replaced before it is delisted | `holders_abandoned`: a host lists fewer than two |

The excuses for exact matches, delayed restores, and TCP without a copy are gone. An edit that changes no verdict no longer exempts the packets
around it. Two excuses for a delivery remain: UDP when neither end may retain an entry (limits 1 and 4), and a late segment after a reversed
handshake (limit 6). No packet needed the second. Limits 2, 3 and 5 excuse nothing. The checker cannot see copies, so it takes old and
corrupt files for wipes, and an entry under 200 ms old for unreplicated.

### Runs

All had 6 hosts on one 32-core machine at load averages of 35 to 100. The last three columns before the result are shares of the packets that bound VMs sent.

| Code | Seed, seconds | Workload | Had to arrive | Had to be dropped | Excused | Result |
| --- | --- | --- | --- | --- | --- | --- |
| `5455f06` | 501, 230 | clock steps | 47% | 37% | 3.4% | passed |
| | 502, 90 | | 51% | 29% | 4.6% | passed |
| | 503, 90 | upgrade | 56% | 31% | 1.5% | **1,037 denied packets passed** (3) |
| | 504, 120 | 2M entries | 42% | 31% | 9.6% | **1 packet lost** (4); holders abandoned (1) |
| | 504, 120 | the same, to get the scheduling log | 42% | 31% | 10.0% | **no edit for 1.53 s** (4) |
| | 505, 150 | | 45% | 36% | 5.7% | **no edit for 1.56 s** (4) |
| | 506, 150 | | 49% | 33% | 4.5% | passed |
| | 507, 150 | | 45% | 35% | 6.9% | **no edit for 1.55 s** (4) |
| `522fd40` | 503, 90 | upgrade, changed as in (3) | 54% | 32% | 1.6% | passed |
| | 508, 90 | flood | 53% | 29% | 4.7% | passed |
| | 511, 135 | scripted: restarts and wipes while cut off | 43% | 32% | 8.4% | passed |
| | 512, 135 | scripted: the same without a control-plane quorum | 47% | 28% | 2.2% | passed |
| | 513, 135 | scripted: wipes with silent holders | 35% | 33% | 11.1% | holders abandoned (1) |
| | 514, 135 | the same, with 3M entries | 38% | 33% | 3.6% | **20 packets lost** (2, 4); holders abandoned (1) |
| | 520, 70 | 5 hosts; a deployment on 8 network namespaces | 60% | 32% | 1.1% | passed |
| `0485dbc` | 531, 230 | clock steps | 47% | 37% | 4.3% | passed |
| | 532, 150 | | 53% | 36% | 2.2% | passed |
| | 533, 150 | | 44% | 36% | 7.0% | passed |
| **`248d7a3`** | 504, 120 | 2M entries | 43% | 31% | 9.5% | passed |
| | 513, 135 | as above | 35% | 33% | 11.5% | passed |
| | 514, 135 | as above | 39% | 32% | 3.9% | **3 packets lost** (2) |
| | 541, 205 | clock steps | 46% | 39% | 3.2% | passed |
| | 542, 120 | upgrade | 51% | 36% | 2.6% | passed |

`holders_abandoned` was added after seed 520; the earlier records were searched for it afterwards.

Of the 10.9M packets before `248d7a3`, 46.5% had to arrive and 33.6% had to be dropped. Another 9.4% were sent during a change of their verdict or binding, and 10.6% were exempt by a
fault or limit. **5.25% needed an excuse:** 4.55% were lost while an end's switch or every lease was out, 0.04% in a documented wait, and 0.59% after every copy may have been lost.
7,836 denied datagrams (0.07%) passed after such a loss, nearly all in the runs that wiped every switch. Of the judged packets, 2,082 followed the loss of a table within 10 ms of their open,
6,372 a move from a host that was still down or cut off, and 2,616 a UDP denial of 180 s; 15,729 were stray SYNs.

1. **A host delists all of its holders** when none answers and one packet waits. That discards the complete replicas of every older connection. On the in-memory fleet, cutting one host's
   tunnels for 0.7 s during a same-host open and then wiping it loses a 10 s old TCP connection, and lets a denied UDP flow pass. On real processes a list became empty just after a partition (504)
   and from overload alone (514); in 513 one holder remained. `248d7a3` fixes it. It still lets a list shrink to one if no replacement answers, which this check would report.
2. **A reversal waits for a neighbour's table.** A silent holder is delisted only when its replacement has every port of the host. With over a million entries of another tenant that took 1.6 s or more, where
   0.3 s is documented, and 12 SYN-ACKs were lost. `248d7a3` delists at once while two holders are filled. **With only one filled the wait remains,** and lost three.
3. **0.1.0 reverses a connection** after a stray SYN and a migration, and the upgrade keeps the result. Two of the three connections passed denied packets before the switches were upgraded, and the third
   had had its SYN and two moves by then. The upgrade workload now sends stray SYNs on migrating pairs only after its first 40 s, which the upgrade takes. Seed 503 passes so.
4. **Overload.** The three gaps in edits began within 10 ms of each other in three separate clusters. Eight losses in 514 were sent while their switch waited for a core for 1.16 of 1.38 s, just before a
   deny. The loss in 504 was also overtaken by a deny, during a 0.7 s stall of one switch. That run had no scheduling log, and the stall did not recur, so its cause is unknown.

### The repeat after the last fixes

Six new seeds ran once each on `cff296c`, two at a time, at load averages of 32 to 51. The checker was unchanged. **Three failed:** two by faults of the product, both open at that commit, and one by an error of the checker.

| Seed, seconds | Workload | Had to arrive | Had to be dropped | Excused | Result |
| --- | --- | --- | --- | --- | --- |
| 601, 230 | clock steps | 48% | 35% | 2.7% | **5 packets lost** (5) |
| 602, 120 | upgrade from `66ecf24` | 47% | 32% | 7.2% | passed |
| 603, 100 | | 56% | 31% | 2.9% | passed |
| 604, 150 | | 51% | 30% | 5.1% | passed |
| 605, 100 | | 51% | 29% | 5.2% | **holders abandoned** (6) |
| 606, 150 | | 47% | 33% | 7.1% | **3 packets reported as `cut_off_host_admitted`** (7) |

Of 4.16M packets, 4.86% needed an excuse. None of the 1.34M that had to be dropped passed. 6,162 denied datagrams (0.15%) passed under limits 1 and 4, all in the three runs that wiped every switch.
With quorums, edits never stopped for more than 0.22 s.

5. **A reversal stalls while a placement is uncommitted.** A port migrated in epoch 539, and two of three relays were killed 9 ms after the acknowledgement. The controller's own epoch 542 had reached the switches,
   and 543 was acknowledged only 7 s later. Meanwhile all five SYN-ACKs that reversed one of the port's tuples were lost, although every switch was healthy and its opens on new tuples passed.
   The record lacks the content of 542, so the rest is by reading: it delists the previous host's remaining holder. That holder discards its replica when it applies the epoch, and ignores pushes. The port's host awaits its
   acknowledgement of the deletion until the epoch commits. The guarantees say that new connections work without a relay majority. The simulator's oracle waives this wait.
6. **A host blames its holders for its own outage.** Within 0.3 s of the end of a 4 s isolation, a host replaced its three healthy holders by a single one; the only other candidate was down. It listed one for 2.9 s.
   By reading, its streams were still silent, one filled replacement suffices, and a failed holder is avoided for 3 s. No packet was lost, but two wipes could then have ended its same-host connections, where
   three are promised to be harmless. This is what remained of (1).
7. **The checker blames a host that admitted nothing.** A cut-off host had an entry from a connection that had opened 4.4 s before the cut-off and ended in silence. Its port moved away, and two reachable hosts
   admitted the tuple's next connection, in the same direction. The VM's instance on the cut-off host then sent three allowed segments, which passed on the old entry within 1.1 s of the migration; none passed later.
   The check attributes an admission to every host that carries a flow's packet. [It is corrected.](#handovers-deletions-and-workers)

### Review of the simulator's oracle

It has no sequence windows or clocks of the implementation, and takes orientations from what the VMs did. It reads the tables to learn which copies exist, and at first that waived too much:

| Finding | State at the last reading |
| --- | --- |
| every floor was 0 | set: 14 to 25% of the packets must arrive, and `default` and `recovery` have a floor after restores |
| nothing required an open to leave an entry, or a reply to confirm one | checked |
| any delisting of a holder with a recent outage was accepted | partly checked; not the 1.8 s, nor a host with its table that empties its list, so it missed fault 1 |
| a wait for a silent holder is waived even if no delisting follows | open |
| a SYN admitted challenge ACKs for ever; reversals had no admission gate; notes lasted 30 s | corrected |
| a restored entry needs no two holders; 4.5 s to regain holders; no timeout above 3 hours | still taken from the implementation, or unchecked |

Its [later corrections](simulator.md#corrections-of-the-oracle) are within the specification, by reading, except two. A late RST that matches in only the low 16 bits may end a
live connection, which is a probability of breaking P2. And packets to a virtual IP may be late, and need not extend a timeout.

### Review of the replaced fault tests

No end-to-end fault test was weakened: the changes move helpers, and replace one test of the state file with one of the segment. Of the unit tests, 98 names went with the old design. I read 25 of them, and sorted
the others by name and against the new recovery and migration tests; most concern positions, births, guesses and old files, which no longer exist. These scenarios still applied and had no deterministic test, and
are now in `tests/audit/scenarios`: the spread of holders over machines, the filling of a replacement, a restart of the holders, growth across restarts, a deny during a wipe, a port that leaves and returns unseen, an open at a lagging
previous host, redirects, a lagging new host, a cut-off end with a restart or a missing entry, and floods of stray SYNs. All pass.

Four behaviours are weaker than in 0.1.0. A SYN-ACK is lost if a wipe or migration follows its SYN, until the SYN is repeated. A dead holder is replaced after 5 minutes, not 4 s. An end that lost its entry does not rebuild it
from the other. These three are the design. The fourth is that the test of a per-port rate limit on segments without an entry went, along with that limit's drop reason.

## Design

- **Record first, judge later.** VMs log each packet before sending it, and the kernel's time of each receipt. API clients
  log every call. The checker sees only these files and the fault times, so a failure can be judged again.
- **No rule evaluator.** Each VM pair has its own groups and one way of being allowed or denied: an allow rule, an ingress
  or egress deny, an address group, a shared group, a remote group, a rewrite, a migration or a replacement. Its verdict is
  known by construction. Rule matching in general is left to the classifier's property tests.
- **No plan file.** Every machine derives the plan from the seed and the start time, and reads only port numbers from the API.
- **A migrating VM runs on both of its hosts all the time.** That was meant only to avoid copying TCP state between
  machines. It also models the evacuation of an unreachable host, which is how the one fault below was found.

- **Reused tuples.** Each pair runs two series of TCP connections on fixed tuples. Each has a random opener and random initial
  sequence numbers, lasts 0.5 to 22 s, and ends with FINs, a reset or silence.
- **Colliding tuples.** Where the verdict depends on the direction, six more series reverse it with each connection. One initial number is 128 to 192 KiB
  past the predecessor's, and the other as near (an exact match) or 1 to 100 MiB past (a loose one). Either side may have the lower port number.
- **Bulk transfers are sampled.** Python cannot send and record every segment, so one segment stands for 200,000 bytes.
- **Wall clocks** are stepped by a preloaded `system_clock::now`. libfaketime was tried first, and a controller did not start
  under it: it reported a recursive call to `clock_gettime`. On real machines the clock is really set.
- **An etcd member is recognized by a group ID,** since it does not bind its outgoing sockets. Before that, Raft kept running over
  the connections that an "isolated" member had opened, so the audit of 0.1.0 never cut one off.

A local run has 6 hosts, 4 tenants on identical addresses and 48 VM pairs. A minute holds about 5,500 writes, 6,300 reads,
74,000 packets that must arrive, 43,000 that must not, and 11 faults in overlapping rounds.

## Promises and results

Every run was on one 32-core machine that other jobs shared, at load averages of up to 220. Most lasted 150 s.

| Code | Runs | Faults; clock steps | Writes | Packets that had to arrive; to be dropped | Failed |
| --- | --- | --- | --- | --- | --- |
| from `86e01d3` to `5f6569a` | 79 | 1,817; 959 | 929,000 | 12.7M; 7.6M | 1, by the slow rejoin below |
| `a023c6a`, seeds 241 to 252 | 12 | 339; 166 | 165,000 | 2.2M; 1.3M | 0 |
| `f686cf0`, seeds 261 to 272 | 12 | 304; 163 | 137,000 | 2.2M; 1.3M | 0 |
| `c42a6f1`, seeds 321 to 323, 130 s | 3 | 62; 34 | 32,000 | 0.5M; 0.3M | 0 |
| `ca530aa`, seeds 341 to 352, 100 s | 12 | 181; 105 | 107,000 | 1.7M; 0.9M | 0 |
| `44f56a8`, seeds 361 to 368, 55 s | 8 | 65; 36 | 40,000 | 0.6M; 0.3M | 0 |
| `53b7995`, seeds 381 to 392, 100 s | 12 | 187; 102 | 104,000 | 1.7M; 0.9M | 0 |
| `53b7995`, seeds 302 and 303 with only old files, 100 s | 2 | 28; 0 | 19,000 | 0.3M; 0.2M | 0 |
| `53b7995`, seed 393, each switch start drawing that build or `aed2b75` | 1 | 18; 9 | 10,000 | 0.15M; 0.07M | **1,** in an `aed2b75` switch |
| `7a5072d`, seeds 401 to 412, 100 s | 12 | 194; 108 | 106,000 | 1.8M; 0.9M | 0 |
| `7a5072d`, seeds 302 and 303 with only old files, 100 s | 2 | 28; 0 | 20,000 | 0.3M; 0.2M | 0 |
| `3140a75`, seeds 421 to 432, 100 s | 12 | 198; 107 | 106,000 | 1.7M; 0.9M | 0 |
| `3140a75`, seeds 302 and 303 with only old files, 100 s | 2 | 28; 0 | 20,000 | 0.3M; 0.2M | 0 |
| **`709a576`,** seeds 441 to 452, 100 s | 12 | 198; 109 | 106,000 | 1.7M; 0.9M | 0 |
| `709a576`, seeds 302 and 303 with only old files, 100 s | 2 | 28; 0 | 20,000 | 0.3M; 0.2M | 0 |

The runs that found faults since `aed2b75` are under [What failed](#what-failed). Up to `f686cf0` there were 38 losses of two etcd disks and 85 cut-off etcd members.
At `ca530aa` the longest gap in edits was 0.34 s while the quorums stood. The last packet lost was sent at most 0.23 s after a switch had restarted, 0.49 s after
a partition had healed, and 1.14 s after an outage of all leases; up to `f686cf0`, 0.39, 0.74 and 1.56 s. The probes are 0.2 s apart.
At `53b7995` these four figures were 0.41, 0.36, 0.22 and 1.35 s, at `7a5072d` 0.38, 0.003, 0.17 and 0.94 s, at `3140a75` 0.38, 0.003, 0.24 and 1.31 s,
and at `709a576` 0.36, 0, 0.23 and 1.06 s.

The report counts the packets that a limit on copies excuses. In seeds 381 to 392, **4,176 denied packets passed** that way, all in the eight runs in which every switch got old files
at once. Another 53,688 allowed packets were lost after a connection's every copy may have been lost. No packet needed the excuse for exact matches.
In seeds 401 to 412 the counts were **1,858 denied packets,** all in the six runs with that fault, and 28,927 allowed ones. Seeds 302 and 303 had 0 and 239. Again none needed that excuse.
In seeds 421 to 432 they were **3,407 denied packets,** all in the eight runs with that fault, and 40,894 allowed ones. Seeds 302 and 303 had 0 and 171. None needed that excuse.
In seeds 441 to 452 they were **4,468 denied packets,** all in the eight runs with that fault, and 46,075 allowed ones. Seeds 302 and 303 had 0 and 133. None needed that excuse.

The documents were read again at `e3dbf3e`. No promise was added or removed since `44f56a8`. They state one more exception to P3: a blocked segment that is held for up to 250 ms.

| Promise (docs/guarantees.md unless named) | Violation that checks it | Result |
| --- | --- | --- |
| P1: an acknowledged edit is durable | `acknowledged_edit_lost`: each project's history, read at the end | held |
| P1: enforced within 2 s by every reachable host | `allowed_packet_lost` after an allow, `reachable_host_fenced`, `old_binding_used` | held, after a fix for migrations |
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
| one control-plane node fails: edits resume in about 1 s, no packet lost | `edits_unavailable` past 1.5 s; no excuse for loss | held, apart from overload and the slow rejoin (below) |
| no controller or etcd, or no relay majority: traffic continues | no excuse for loss | held, for outages of up to 7 s |
| both at once, or all nodes killed: stall, then resume | loss excused until 2 s after | held |
| one end cut off: flows while allowed; both: stall, then resume | excused only if new, edited meanwhile or cut off at both ends | held |
| switches killed, paused, or one or two with empty, old or corrupt files | loss excused until 2 s after | held |
| migration keeps connections, also when both ends move | `allowed_packet_lost` once the move is enforced | held |
| a connection is backed up from about 100 ms | no excuse from 200 ms, unless three switches fail at once | held |
| a TCP tuple may be reused in either direction, across old files, wipes and migrations | `denied_packet_delivered`, `forbidden_packet_delivered` and `allowed_packet_lost`, by each connection's own opener | held; **0.1.0 fails** |
| of two TCP copies that match, the later one wins | the same three, on colliding tuples; the old direction is excused only as documented | held, after a fix for exact matches; **`aed2b75` fails** |
| from 100 hosts on, any three switches may be wiped | no excuse unless four machines fail at once | held, on real machines |
| a dry run commits nothing and stores no key (api.md) | `read_of_unwritten_value`, `unacknowledged_edit_stored`, `unexpected_status` | held |
| a bulk transfer survives the wipe of both ends | `allowed_packet_lost` | held, at a few MB/s |
| a wall-clock step changes no verdict, and expires no key or history | `replay_differs`, `acknowledged_edit_lost`; a step excuses nothing | held, for steps of 3 s to 40 days; **0.1.0 fails** |
| two lost etcd disks recover by themselves | `acknowledged_edit_lost`, `epoch_reused`, `edits_unavailable` | held |
| an etcd member that is cut off in both directions | `stale_read`, `edits_unavailable` | held |

**Not checked here:** a full etcd (507), the 503 after 5 s, the refusal after two etcd disks and a relay are lost, the idle and
blocked timeouts, quotas, rate and size limits, the end of retention, clock drift, backup and restore, key rotation, TUN ports,
fragments, reused UDP tuples, colliding tuples across a migration, rolled-back block devices, the closing of links at a rotation, packet loss in
the underlay, and overload. Other suites cover most of them. The chances that a TCP connection matches an old copy are computed. Runs are shorter than 180 s, so the audit missed the
expiry fault in [blocked-entries.md](blocked-entries.md).

### On real machines

52 hosts on 26 two-core machines, three more for the control plane and one for the clients, for 175 s. The MTU was 1,500, the round
trip to the control plane 20 to 30 ms, and eight machines added 10 to 15 ms. Two control machines' clocks were set 2 hours ahead and
eight host machines' an hour back. Then, in turn:

1. Control machines were partitioned twice and lost power twice, and two etcd disks were wiped at once.
2. Three host machines were partitioned, two lost power, one got old files and one was paused.
3. All control machines lost power, every switch was killed, and one machine's switches were wiped.
4. Eight machines' switches got old files at once, most of them 140 s old.

| Code | Epochs read back | Packets that had to arrive; to be dropped | Longest gap in edits with quorums | Result |
| --- | --- | --- | --- | --- |
| `5f6569a`, seed 31 | 21,786 | 1,035,382; 556,388 | 0.45 s | **failed:** 53 packets of one connection lost, within a stated limit (below) |
| `a023c6a`, seed 32 | 22,248 | 1,024,111; 535,899 | 0.63 s | no violation |

The second run was made because the code had changed. A rehearsal on nine machines could be judged only in part, because its API record was
not retrieved.

The last two runs had 104 hosts, and so three backups, on 26 machines of mostly one core. Delays, clock steps and the control plane's faults were
as above, with a pause in addition. Three times three machines' switches lost their files at once, and at the end every switch got old files.

| Code | Epochs read back | Packets that had to arrive; to be dropped | Longest gap in edits with quorums | Result |
| --- | --- | --- | --- | --- |
| `ca530aa`, seed 41 | 31,711 | 2,305,108; 1,340,361 | 0.57 s | **failed** with `--clock-error 0.05`: 484 deliveries under an old verdict or binding |
| **`44f56a8`,** seed 41, clocks aligned first | 29,849 | 2,309,248; 1,333,557 | 0.55 s | no violation with `--clock-error 0.05` |

The first failure came from my assumption about the clocks. The record shows packets that arrived up to 101 ms before they were sent. Fitting the shortest delays
in both directions puts the machines 103 ms apart. Every reported packet arrived at most 84 ms before the *next* edit's submission, and only on machines whose clocks were behind. With the measured
0.11 s the same record passes, but the clients' own offset cannot be taken from it. So for the second run each clock was compared with the clients' over UDP: they were up to
94 ms behind. They were set, and were within 6 ms at the end.

The first record also has one denied packet that really passed, on an exact match 0.1 s after old files. That is a stated limit. The second has none, apart from the final loss of every copy.
Both records get the same verdicts under the narrowed excuse ([below](#the-excuse-for-exact-matches)). **No run on real machines was made after `44f56a8`.**

### On a clean system

On a `debootstrap --variant=minbase` root with only `make` and `sudo` added, as a non-root user, `make demo` passed at `8070e80` and
**`make test` failed**: seven unit tests run `openssl`, which only the end-to-end target installed. `eb8927a` installs the test packages first.
On a second fresh root, at `5f6569a` with that line added, both commands passed: 22 of 22 CTest entries and 242 end-to-end tests. Another 42 were
skipped, for lack of root or of the broken variants.

On fresh roots at `c42a6f1`, `ca530aa`, `e3dbf3e` (the code of `53b7995`) and `7a5072d` both passed again: 24 of 24 CTest entries and 257 end-to-end tests, 265 at the last, with 43 skipped. A rehearsal at
`fc52d5f` failed in a new unit test of retention, which `289e7ee` rewrote. **The clean root was not run again after `7a5072d`.**

## What failed

**Late duplicates can take a TCP entry out of its window** (two at `3140a75`, nine at `709a576`; found by reading, and the recorded runs cannot see it). An entry in use follows a segment from the tunnel
that is up to 16 MiB behind; at `3140a75` it was 128 MiB. The bound applies to each segment, so the steps add up. In a scratch unit test, a client's sequence number advanced to 300 MiB and all backup traffic was lost.
Duplicates then reached the server's switch, and the client's switch was wiped. After 2 s the server sent ten segments, 0.2 s apart and 1 MiB past its last one.

| Duplicates, by their distance behind the connection | Allowed segments delivered with a bound of 128 MiB (`3140a75`) | At `709a576` |
| --- | --- | --- |
| 100 MiB | 10 | 10 |
| 200 MiB, then 100 MiB | 10 | 10 |
| 100 MiB, then 200 MiB | **0** | 10 |
| the same, without the wipe, or with the server within 256 KiB of its last segment | 10 | 10 |
| eight: 15 MiB, 30 MiB and so on to 120 MiB | 10 | 10 |
| nine: the same, then 135 MiB | **0** | **0** |
| those nine, without the wipe | 10 | 10 |

Each time the connection resumed once the client sent. `709a576` applies the change that the previous audit proposed, which fixes the case of two duplicates but not the accumulation. What is left breaks P2, but needs about nine
duplicates in reverse order, each at most 16 MiB behind the one before and with no current segment between them, then a wipe and a jump of the server's sequence number.

**A port that has ever migrated trusts an old file before its backups are fetched** (`7a5072d`, fixed in `3140a75`; the recorded runs cannot see it). A scratch unit test gave both ends
old files that match a denied connection exactly, and killed each other host in turn, or none. Both VMs then sent a segment every millisecond for 1.5 s. Migrations lay 40 s before the first connection.

| The connection | Denied segments delivered at `53b7995` | At `7a5072d` | At `3140a75` |
| --- | --- | --- | --- |
| no port has migrated; a current backup answers and another inventory is missing | 102 to 104, from 25 to 51 ms after the start | none | none |
| within one host, both ports have migrated; every backup answers | not run | **8,** from 1 to 3 ms | none |
| the same, with one backup down | not run | **104,** by 51 ms, in all six cases | none |
| two hosts; one port has migrated, and its previous host is down | 103, from 25 to 51 ms | **103,** from 49 to 51 ms, if the other end has no current backup in reach; otherwise none | none |
| every current copy is out of reach | all 3,000 | all 3,000; a stated limit | all 3,000 |

So `90303b6` closed the window that the previous audit found, but only for the wait of the whole switch. A port keeps its previous hosts for good, so each restart also starts a wait for that port.
`Recovery::FinishWaits` trusted the port's entries when that wait ended or reached 50 ms, whatever the state of the backups. Since `3140a75` a port's wait trusts nothing before the switch's wait has.
Of the test's 36 cases, 16 deliver denied segments without that change, and with it only the one in the last row.

**A fleet of mixed versions passed 33 denied packets** (seed 393). Each start of a switch drew `53b7995` or `aed2b75`, for 14 and 11 starts. All 33 belong to one connection within host 5 that matched its
predecessor exactly, after that switch was wiped and came back as `aed2b75`. The seed then ran once with each version alone. With `aed2b75` switches the same connection passed 32 denied packets, and another lost 2 allowed ones.
With `53b7995` there was no violation. So this is the old version's fault with colliding tuples, and the run showed none that the mixture causes.

**The documented chance of a TCP match was wrong for Linux.** "At worst once in 650" assumed independent initial sequence numbers. I reused one tuple in
the opposite direction between two sockets, and read the SYNs:

| The old connection ended with | Seconds between the opens | Advance of the two initial numbers, bytes |
| --- | --- | --- |
| a reset | 0.52; 4.02 | 8,147,038 and 8,147,968; 62,864,194 and 62,864,992 |
| FINs | 0.52; 4.02 | 8,193,625 and 65,539; 94,380,835 and 65,539 |

Both numbers follow one clock, or one continues from TIME_WAIT. So a loose match is usual, and an exact one, which the code took for proof, occurs once in 7,300 times.

**An exact match kept the old direction, although the backups were current.** The ordinary schedule rarely gives both ends of a colliding pair old files, so
seeds 302 and 303 ran on four hosts with only that fault, about 14 times each. At `e3a1a1c` they lost 146 packets of six allowed connections, and delivered one packet each of
three denied ones; no loose match failed. The first seed showed only losses, presumably because ties went to the lower port number, which was always the client's. After `b09c3ab` both pass,
also at `44f56a8`, and so does seed 304 at `c42a6f1`. With loose matches alone, `aed2b75` lost 123 packets in the ordinary seed 301.

**A denied segment passed on the tuple's next connection.** In the passing run of seed 302, one segment was held for 0.89 s after a restart, and then matched the entry of an allowed
successor. The excuse for exact matches within 1 s of a restart hid it; I found it by judging the record again without that excuse. `45f6b84` holds a blocked segment for
250 ms at most. That is shorter than the audit's 0.8 s between connections, so the audit can no longer see this case.

**A restart of every node took 3.4 s instead of 0.5 s** (seed 301 at `23c0116`, 1,270 packets lost). One etcd member had heard both others and started before they had heard it. Without
a quorum it could not answer them, so they waited 3 s for a member that was running. After `289e7ee` the same seed passes, with 0.41 s.

### The excuse for exact matches

It was added after seeds 302 and 303 had failed, and covered any exact match within 1 s of a state loss on all of a flow's hosts. The second reading found it **not as strict** as the check before it.
Now the connection must also predate the restart, and a switch outside the flow must be under a fault between the restart and the packet. Every older record of those seeds was judged again:

| Record | Under the narrowed excuse |
| --- | --- |
| seed 302 after `b09c3ab`, which had passed | **fails,** by the held segment that the excuse had hidden |
| seed 303 at `e3a1a1c` | fails, with one of its three denied packets reported. Two stay excused and counted, since another switch restarted at the same time. |
| the others | unchanged |

Removing the excuse would report a documented limit. At `53b7995`, in a scratch unit test, a switch got an old file while one of its two backups was down. A denied connection within that host then passed from about 25 to 55 ms after the start.
The other backup had answered at once, but the file is trusted after 25 ms, and a single mirror waits 50 ms for a second before it is fetched.

The other excuse is still wider than the document. Once a flow's hosts have lost state while three switches were under faults, it lasts for the rest of the flow, even if a backup was only paused.

### Before `aed2b75`

**A wiped etcd member often took 5.8 s to vote again.** In seed 120 edits stopped for 5.1 s: a member that had been wiped 5 s earlier was
still a learner when it was killed and a second one got an old disk. The logs showed 7 of 15 rejoins taking 5.4 to 5.9 s and the rest
0.5 s. I blamed a proposal sent before the leader's link was up, which was wrong: a snapshot had covered the member's own proposal, and it waited
for etcd's timeout. After `24c553f` the same seed passes, with rejoins of 0.4 to 0.6 s. A second disk that is lost during a rejoin still stops
edits for some seconds.

**One connection was lost on real machines, with every copy.** Both its ends were on host 42, where it had opened 2.4 s before 16 switches got old
files. By the placement function, that host's backups are on hosts 39 and 48, which were among the 16. `docs/guarantees.md` states this limit. Of 96
long-lived TCP connections within or between those switches that were younger than the files, and had a backup elsewhere, all survived. The checker reported the loss
because it counts every host that a migrating VM ever uses as a possible copy. It is left that strict, so the record still fails.

### Before 0.1.0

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

`tests/audit/test_checker.py` doctors a correct record once for each violation, and tests the edges of the excuses.

The extended audit was also run against 0.1.0, whose faults were known from the simulator. Three of four seeds showed keyed writes
that ran twice after a clock step. None of the four showed the fault with reused tuples, although both ends of a connection got old
files. So a run may now end by giving **every** switch old files. One of the two seeds that drew this then delivered 40
packets of a denied connection under 0.1.0; both pass now.

Against the broken variants, in one to three runs each, before these extensions:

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

## Reading the code against its sources

Each part was read with the documentation or source of what it relies on. Every fault below is fixed, with a test unless noted.

| Part and source | Faults |
| --- | --- |
| API, client and policy, against Neutron `2131d26f73` and neutron-lib `6cd671a8` ([details](neutron-conformance.md)). No real Neutron was run. | **A wrong verdict:** protocol `0` matched only that number, so such a deny denied nothing. Filters, markers, error types and revisions differed. A rollback could leave a port that refused every update. `rules:` without a value emptied a group. 83 variants of input files showed no silent misreading. |
| etcd's client and supervisor, and backups, against etcd 3.4.23 and the later changelog ([details](etcd-member-recovery.md)) | Two old disks could outvote a current one (found by reading, not reproduced). A rolled-back disk that started while cut off was trusted. A restore could reuse a generation, and two could overwrite each other's chunks. `ETCD_` variables reached etcd. The documented quota raise stalled. "No leader" was taken for an alarm (no test). |
| Packet I/O, TUN and the state file, against Linux 6.1.197 | **Lost packets:** datagrams for peers that do not answer ARP filled the socket and blocked all others; the ARP table's limit drops datagrams (a sysctl, no test). A signal during `fallocate` on tmpfs deleted the state file (the test cannot fail on newer kernels). Any `EINVAL` halved the GSO limit for good. Writeback and logging stalled forwarding ([details](state-file-location.md)). |
| Geneve. First against Linux's `geneve.c` and quoted passages, later against [the RFC's text](geneve-conformance.md). | The 17 reserved bits were compared instead of ignored. |
| Leases, replication and relays, line by line against the design | **Two relay majorities, so P3,** if a removed relay still ran when its name was added again, or a relay's address changed. A repair kept tenants that had left the host. A switch that was down while all relays were replaced never returned. Switches stayed with a silent relay, or tried the others too slowly. |
| `common`, against Asio, Beast 1.81 and OpenSSL 3 | A chunked trailer of 64 KiB ended any daemon, without authentication. So did a lack of descriptors or threads (no test). A reload accepted a key of the wrong algorithm. Atomic writes replaced links and devices, and changed the owner. |
| Sequencer and controller, line by line | Keys expired by the wall clock, and young ones by size. After an attempt of unknown outcome, a later 401 or 429 could deny a write that had happened (no test). |
| Benchmark, simulated hosts and the switch's core | No wrong answer. The benchmark's deployment code and part of `workload` were not read. |

Timers and signals were checked by reasoning and one ptrace test, not against the kernel's source.

## Review of the design

[design-review.md](design-review.md) has the first review. The readings above added these changes:

- `api` is split into `request`, `store`, `resources` and `history`, whose includes point one way. `ReplicatedLog`, `Subscriber`,
  the etcd supervisor and the switch's state directory each had several jobs, and are split.
- `switch/io` and `switch/tun` depended on each other. `make lint` now checks the direction between components, and runs mypy on
  the tests.
- The tunnel key file, certificate names, the 2 s deadline, TLS handshakes and query routes each had two definitions.

Left: `socket_binding.cc` copies a private gRPC layout, which a test pins.

## Review of changes to other tests

A check that is changed after a failure needs a separate review. The measure is `docs/guarantees.md`. Every change since 0.1.0 that
removes or alters a line of a unit test, an end-to-end test, the simulator or the benchmark's judging was read.

`709a576` only adds one test, which fails with its product change reverted. `3140a75` only adds two tests. Both fail with its product changes reverted.

Since `53b7995`, up to `7a5072d`. The three new tests fail with the three product changes reverted.

| Change | Verdict |
| --- | --- |
| `MirrorOfAnotherHistoryIsNotAged` waits 400 s before its last start | As strict as it first was: all four scenarios fail again without a history clock that starts at random. |
| `TwoHostTupleReuseTest` derives from `TupleReuseTest` | As strict. It gains methods; its scenarios and assertions are unchanged. |

From `44f56a8` to `53b7995`:

| Change | Verdict |
| --- | --- |
| `MirrorOfAnotherHistoryIsNotAged` loses inventory requests instead of answers | The filter is as strict, but **the test no longer is.** The new bound by real time makes it pass without a history clock that starts at random. With that line removed it fails before the change, and afterwards no `datapath` or `conntrack` test does. 400 s between its last kill and start make it fail again, and it then passes on the real code. |
| `LoseBackupTraffic` and `SegmentsDoNotWaitForAnOlderBackup` use `LoseMessages` | As strict. They lose the same messages, and the first also the new type 13. |
| `RollBackToACopyThatMatchesByChance` uses `OpenReversedAt` | As strict: the same three segments, each asserted. |

From `aed2b75` to `44f56a8`. The counts are packets that had to arrive, in 2,000 `recovery` seeds, or on the colliding flows of 3,000 `collisions` seeds.

| Change | Verdict |
| --- | --- |
| Simulator: a copy is given up when a sent segment is 16 MiB ahead | **Not as strict.** Only the sender's copies move, but it gave up both ends': 33 of 1,555,144. It is now limited to the sender's end, which waives none of them. |
| Simulator: the hold after a migration counts from when the host applied it, for each VM | As strict, by the document: 121 of 1,555,232. |
| Simulator: a colliding flow leaves the promises once its copies are out of reach | **Not as strict.** One such moment waived the rest of the flow, so a late restore was unchecked: 231,104 against 247,606. The waiver now ends 1.6 s after the stall. That exposed seed 1112, two SYNs' copies of one epoch, which became a stated limit. |
| Simulator: flows collide only if the opener's epoch is later | **Not as strict** at first, since it compared with the old flow's last epoch: 195,189 against 216,316. It now compares the openers', as documented. With no condition there are 240,741, and one seed breaks P3. |
| End to end: two old etcd copies get their members' latest stamps | As strict for safety. Its first scenario, outdated copies with restarted relays, used to recover by itself and now waits for the operator. The changelog says so, and a new test covers the refusal. |
| The new tests of retention and defragmentation were rewritten after they failed | Accepted; they check the same properties. The second no longer asserts a 507. |
| Other unit and end-to-end tests; the benchmark's counters across restarts | Renamed interfaces, or more assertions. No excuse changed. |

From 0.1.0 to `aed2b75`:

| Change | Verdict |
| --- | --- |
| Simulator: a late packet is excused by any later allowed flow on its tuple | **Not as strict.** The excuse had moved ahead of the checks for cut-off hosts and replaced VMs, and needed only that the later flow had started. There it must now have been admitted. |
| Simulator: copies are followed one by one | Stricter on the whole: a backup counts after 100 ms, and an unrelated outage excuses nothing. Entries now move when the new host can fetch them, not at the acknowledgement, as documented. |
| Simulator: a TCP copy counts only within its range of sequence numbers, also one that a late duplicate rebuilt | Follows the document, which lacked the 64 KiB threshold and now has it. **The limit itself is new:** it narrows P2 to keep P3 on reused tuples. |
| Simulator: an old file excuses an established UDP flow whose opener had restarted or moved; a slow wall clock excuses an unanswered one | Laxer, and both **waive P3**. The first was within the stated limit; the second became one. The README now names the exceptions to P3. |
| Simulator: the hold after a migration; only three previous hosts; an unacknowledged migration; the opener's best host for P1; an entry dated from its opening, not from a held packet; no packet in the last 100 ms | As strict, by the document. |
| Simulator: the wipe within one epoch comes after 0.5 to 1.5 s instead of 0.6 s, in the commit that added the wall-clock excuse | A change of timing after a failure. With the earlier timing restored, 5,000 `recovery` seeds pass too. |
| Simulator: broken variants run in the profile that catches them best | As strict. New sequence numbers and profiles changed every seed's run, so the 45 failing seeds of 0.1.0 cannot be replayed. |
| Unit tests: Geneve's reserved bits may be flipped | The old test was wrong. The new one asserts that exactly those 17 are accepted. |
| Unit tests: a reversed TCP connection has other sequence numbers than its predecessor | The old fixture used 0 for both, which no stack does. The chance of a match is a stated limit. |
| Unit tests: the tunnel key file's parser moved | The only case with a byte-order mark was dropped. It is back, in `files_test.cc`. |
| End to end: an etcd member is copied only once it has a stamp | A change of timing. The five tests that restore such copies also pass without the wait. |
| End to end: two lost disks, the quota, the cut-off leader and the rolling restart | Stricter, or they follow the documented procedure. |
| Benchmark: `steady_duration_s`, a slack for each fault, and the attribution of losses | No excuse changed. The headline leaves out the edits after the steady period, which are reported separately. |

Before 0.1.0:

| Change | Verdict |
| --- | --- |
| Simulator: keep the relays' log whole when etcd rolls back | As strict: a longer rollback is a stated limit. It left that limit without a test, and moved a random draw, so the failing seed no longer replays the same run. |
| Simulator: `CopyTracker::Update` after each traffic round | As strict. A new flow is registered when it opens instead of 100 ms later. |
| Simulator: end half-open and blocked TCP flows before the idle period | **Not as strict.** Their entries may expire, which waives P2, but silencing them also left P3 and P4 unchecked after the expiry. They now keep sending, with only P2 waived. |
| Simulator: packets held for 1 s after a migration; a repeated SYN to a replaced VM; the SYN-ACK of a reversed tuple after both VMs moved | As strict. A held packet must still arrive, the SYN is judged by the new VM's rules, and a handshake is not yet a connection. |
| Simulator: an old file on any switch excuses a reused UDP tuple | Wider than the document was, which named a correction by the other end that nothing checks. The document now states the wider limit. |
| Unit test: `DroppedPacketsDoNotExtendABlockedEntry` runs 11,000 s for TCP | As strict. The last dropped packet is 550 s before the end, so any extension would leave the entry. |
| Benchmark: a packet-rate limit for each VM pair; a lighter one-machine fleet | Acceptable as other workloads, since the checks are unchanged and overload is a stated limit. The failed runs must be reported beside the passing ones. |

## What remains

At `709a576`:

- **P3 is not absolute.** After lost or old files or a migration, a UDP flow can be judged in the wrong direction. So can a TCP connection that reuses a tuple in the
  opposite direction: while its copies are out of reach, just after a restart if both numbers match, or for good if no edit lay between the two opens. These are stated as limits,
  but section 0 of the design allowed none. The audit has seen the second on real machines, and its constant edits keep it from seeing the third.
- **P2 has known faults.** Some fresh seeds of the simulator still fail. [simulator.md](simulator.md) has the rates and the open failures, from sweeps that the audit did not repeat. Every large sweep has found
  a new cause, and the audit saw none of those.
- A denied segment that is held after a restart can still pass on the tuple's next connection, if that is allowed, matches it and opens during the hold (by reading; a stated limit).
- Nine late duplicates in reverse order and a wipe can stall an allowed TCP connection until the wiped end's VM sends ([above](#what-failed); not a stated limit).
- A backup that was out of reach for over an hour counts as current, and can bring back expired UDP entries. So can a younger one after its owner's reboot, if the uptime is just past that of its last push (by reading).
- `aed2b75` never marks a header as inferred, so an entry that is rebuilt from its loose match counts as credible during an upgrade (by reading).
- The clean Debian root was last run at `7a5072d`, and was not repeated for the later commits.
- No run on real machines was made after `44f56a8`, so the later changes to the switch have run on one machine only. The audit injects no duplicates and is too short for a copy to expire, so only unit tests and the simulator check those fixes.
- No run of the whole fleet has been free of lost packets ([fleet.md](fleet.md)).
- The tunnel does not meet one MUST of RFC 8926, on ECN, and four recommendations ([geneve-conformance.md](geneve-conformance.md)).
- Truncating the state file under a running switch kills it.
- A writer killed just before its rename leaves one temporary file until the next write. There is no list of revoked certificates.
- The systemd units have run only in namespaces, never through a machine's boot.
