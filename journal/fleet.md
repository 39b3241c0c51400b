# Runs on real machines

Every run, in order. The machines are virtual, share their hosts with others, and tunnel their network through their own
CPUs (round trip 2 to 3 ms, MTU 1,500). Times are ms as p50 / p99 / max; "wide" is enforcement on 100+ hosts.

| Run | Fleet | Wide | Acknowledgement | Lost outside faults | Finding |
| --- | --- | --- | --- | --- | --- |
| 1 | 256 hosts, 8 on each 2-core machine, 60 s | 72 / 10,500 / 16,227 | 22 / 47 / 78 | 1.9M | the hot host's machine was overloaded: 1.1M socket overflows |
| 2 | the same without a hot host, 30 s | 53 / 1,162 / 1,162 | 12 / 22 / 29 | 55 | machines 93% busy: switches 37%, the network's tunnel 28%, VMs 17% |
| 3 | 4-core machines, the hot host alone, 30 s | 25 / 49 / 49 | 14 / 36 / 54 | 0 | passed |
| 4 | the same with `machines-faults.json`, 100 s | 20 / 1,895 / 2,411 | 14 / 6,857 / 9,433 | 0 | passed; losing the active controller's machine cost 1.2 to 1.3 s, all three 9.4 s |
| 5 | 2,000 hosts on 250 4-core machines | | | | set-up overran the start time |
| 6 | the same, 40 s | 47 / 134 / 1,612 | 17 / 42 / 62 | 504,074 | see below |
| 7 | with each VM pair capped, 300 s (`c651f11`) | 43 / 156 / 26,675 | 16 / 48 / 86 | 9,657 | [blocked entries expired](blocked-entries.md); one starved machine |
| 8 | `machines-2000-faults.json`, 70 s (`991d0f3`) | 48 / 254 / 428 | 27 / 270 / 387 | 453 | one machine's interface dropped 466 |
| 9 | as run 7, after the fix (`c597a59`) | 48 / 7,358 / 10,499 | 18 / 42 / 75 | 94,636 | three starved machines |

The next runs are smaller, to find the causes. Their hosts have the full fleet's packet rates unless a row says otherwise,
and "wide" is 20+ hosts where the fleet has under 2,000.

| Run | Fleet | Wide | Acknowledgement | Lost outside faults | Finding |
| --- | --- | --- | --- | --- | --- |
| 10 | 96 hosts on 12 4-core machines, 20 s | 13 / 21 / 21 | 12 / 21 / 40 | 0 | the tunnel takes 1.2 cores of each machine, switches 0.7, VMs 0.25 |
| 11 | the same at 1.7 times the rate | 15 / 48 / 48 | 12 / 22 / 35 | 0 | |
| 12 | as run 11, switches at `SCHED_FIFO` | 20 / 2,895 / 2,895 | 11 / 20 / 32 | 375,451 | [the tunnel starved](#scheduling-priorities) |
| 13 | as run 11, six scheduling modes in turn, 108 s | 16 / 32 / 42 | 13 / 27 / 45 | 0 | no mode differs |
| 14 | 2,000 hosts on 22 machines with almost no packets, probes 4 ms apart; 3 relays beside etcd | 23 / 49 / 85 | 20 / 47 / 154 | 0 | [relays delay etcd](#relays-on-machines-of-their-own) |
| 15 | the same on 18 machines; 9 relays on their own | 19 / 44 / 52 | 13 / 20 / 31 | 0 | |
| 16 | 352 hosts, by mistake on 4 machines of the previous topology | | | | set-up failed |
| 17 | 352 hosts on 22 machines of 4 cores and 22 of 8, 70 s | 27 / 75 / 10,558 | 17 / 34 / 64 | 10,921 | one machine's interface dropped 11,365 |
| 18 | 161 hosts on 21 6-core machines; 3 relays on their own; etcd on the root disk; 60 s | 12 / 25 / 29 | 9 / 12 / 23 | 0 | passed |
| 19 | the same with the faults of `machines-2000-faults.json`; etcd on a disk that can lose power | 18 / 50 / 453 | 21 / 65 / 600 | 0 | passed; losing the active controller's machine cost 0.6 s |
| 20 | 2,000 hosts on 18 5-core machines, 1M connections, few packets, probes 4 ms apart, 5 relays; 30 s, then 40 s of faults (`cf55b55`) | 14 / 27 / 27, then 16 / 328 / 460 | 13 / 21 / 33 | 0 | passed; 200 switches recovered in 0.7 s, the partition in 1.2 s, the active controller's machine in 0.6 s |
| 21 | 137 hosts on the same machines, 40 s, with switches that coalesce wake-ups | 13 / 25 / 26 | 12 / 20 / 26 | 0 | passed although one machine had 21% stolen; forwarding p50 3.8 ms, against 1.7 in run 18 |
| 22 | the whole fleet: 2,000 hosts on 243 5-core machines, 9 relays apart, `machines-2000-full.json` (`9d0e080`) | 36 / 5,474 / 31,390; denies 36 / 104 / 368 | 13 / 25 / 52 | 62,049 | [three saturated paths](#run-22) |
| 23 | 160 hosts on 20 5-core machines, 3 relays apart, 200 s, four modes in turn | 20 / 40 / 56 on 140 hosts | 13 / 27 / 55 | 0 | passed; [the slowest host gets its update late](slowest-host.md) |
| 24 | the same, 2 machines partitioned for 30 s during the bursts | 24 / 67 / 93 | 28 / 94 / 155 | 0 | passed; [recovered in 0.7 s](#recovery-after-a-partition) |
| 25 | as run 23 on other machines, 280 s, two modes in turn | 22 / 46 / 65 | 14 / 22 / 45 | 0 | passed |

Runs 26 to 45 use `machines-60.json`: 2,000 hosts on 63 6-core machines, with 3 relays and a leaf on each machine, or 7 relays where there are
no leaves. Runs 26 to 28 had one set of machines and the others another. Each run had a new cluster. From run 29, the older commits ran
under the newer benchmark and simulated hosts. "Floor" is a bare datagram to the slowest machine.

| Run | Commit and load | Wide | Floor | Acknowledgement | Mean etcd write, relays' majority | Switch cores | Result |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 26 | `0485dbc` | | | | | | set-up overran the start time |
| 27 | the same; 21, 308 and 985 edits/s in turn | 48 / 363 / 625 | | 31 / 137 / 197 | [below](#where-a-wide-edits-time-goes) | 87 | **failed**: lost 8,319; one machine had 42% stolen and 8,654 interface drops |
| 28 | `66ecf24`, as run 27 | 25 / 66 / 85 | | 16 / 34 / 63 | | 80 | passed |
| 29 | `59c414e`, with leaves | 24.9 / 64 / 70 | 10.6 / 36 / 58 | 12.7 / 24 / 37 | 6.5, 3.0 | 84 | passed |
| 30 | the same without leaves | 26.4 / 99 / 294 | 10.9 / 68 / 131 | 15.3 / 28 / 39 | 6.7, 4.9 | 87 | **failed**: lost 3,637, of which 3,607 are proved in the underlay |
| 31 | `2a33c10`, the baseline | 24.7 / 48 / 59 | 10.6 / 33 / 59 | 13.5 / 26 / 44 | 6.1, 4.3 | 75 | passed |
| 32 | `49df337`, rolling restart | 28.8 / 97 / 116 | 10.2 / 44 / 68 | 14.0 / 69 / 211 | | | **failed**: no loss, but 41 edits over 100 ms |
| 33 | the same commit, faults | 28.3 / 7,793 / 8,374 | 8.8 / 30 / 53 | 13.8 / 8,011 / 8,588 | | 83 | passed |
| 34 | `66ecf24` | 24.2 / 45 / 58 | 8.9 / 26 / 50 | 16.8 / 35 / 51 | 7.6, 5.1 | 76 | passed |
| 35 | `49df337`, 3,000 edits/s for 20 s | 50.9 / 114 / 114 | 10.3 / 28 / 43 | 27.0 / 86 / 176 | 10.9, 5.2 | 123 | passed |
| 36 | `66ecf24`, the same | 58.5 / 113 / 143 | 12.7 / 30 / 35 | 38.1 / 90 / 184 | 12.2, 13.5 | 118 | passed |
| 37 | `49df337` | 23.5 / 59 / 89 | 9.3 / 32 / 66 | 12.6 / 21 / 28 | 5.6, 3.2 | 85 | passed |
| 38 | `e5a402f`, with urgency | 39.0 / 123 / 166 | 18.9 / 97 / 211 | 21.1 / 50 / 67 | 10.3, 5.2 | 81 | passed; one machine had 34% stolen |
| 39 | `66ecf24` | 42.8 / 164 / 214 | 15.2 / 57 / 88 | 30.5 / 166 / 248 | 14.7, 8.3 | 80 | **failed**: lost 510 beside 540 interface drops; it has no counters for a proof |
| 40 | `e5a402f` | 36.2 / 82 / 117 | 12.1 / 59 / 86 | 27.4 / 59 / 84 | 12.8, 6.2 | 80 | passed; 33% stolen |
| 41 | `2a33c10` | 25.6 / 121 / 142 | 11.0 / 61 / 95 | 13.3 / 25 / 49 | 6.2, 4.4 | 76 | passed |
| 42 | `e5a402f` | 21.6 / 55 / 73 | 8.5 / 33 / 57 | 13.9 / 27 / 41 | 7.4, 3.1 | 80 | passed |
| 43 | `66ecf24` | 27.1 / 59 / 70 | 10.5 / 30 / 44 | 18.2 / 33 / 53 | 8.4, 5.4 | 79 | passed |
| 44 | `e5a402f`, rolling restart | 38.2 / 224 / 398 | 19.8 / 95 / 211 | 14.3 / 61 / 157 | | | **failed**: lost 5,794, and 77 edits over 100 ms; 38% stolen |
| 45 | the same commit, faults | | | | | | stopped during its set-up, for lack of time |

From run 46, lost packets are [proved one by one](loss-accounting.md#the-present-proof-captures). Runs 46 to 49 had one set of machines, 50 to 52 another, and the
rest a third: the 63 of 84 with the least stolen time in six minutes of computation. That choice gained nothing.

| Run | Commit and load | Wide | Floor | Acknowledgement | Mean etcd write, relays' majority | Switch cores | Result |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 46 | `3bc18ad` | 25.2 / 84 / 111 | 12.7 / 63 / 99 | 12.7 / 24 / 39 | 6.5, 3.2 | 79 | passed; 22% stolen |
| 47 | the same, with TCP Reno instead of BBR | 27.7 / 121 / 145 | 15.2 / 61 / 155 | 12.0 / 19 / 28 | 6.1, 2.4 | 77 | passed; lost 123, all proved; 34% stolen |
| 48 | the same, edits in batches | | | | | | **did not start**: no controller listened. The previous cluster had the same identity and was still stopping, which is my guess at the cause. |
| 49 | the same, 1,000 edits/s for 20 s | 22.0 / 64 / 65 | 10.6 / 28 / 56 | 10.8 / 18 / 25 | 4.9, 2.5 | 87 | passed; 16% stolen |
| 50 | `223b6e1`, with hedging; edits in batches of 100 ms | 28.7 / 284 / 425 | 19.6 / 125 / 171 | 18.6 / 29 / 39 | 6.1, 3.6 | 80 | passed; lost 6,844, all proved; 22% stolen |
| 51 | the same commit, faults | 25.5 / 4,512 / 5,137 | 15.6 / 71 / 112 | 14.2 / 4,718 / 5,335 | | 80 | passed; 23% stolen |
| 52 | the same commit, rolling restart | 32.1 / 106 / 291 | 21.9 / 105 / 311 | 17.1 / 39 / 70 | | | **failed**: 9 edits were enforced after over 100 ms; lost 15,092, all proved; 36% stolen |
| 53 | `f130fcc` | 24.9 / 87 / 112 | 16.8 / 103 / 249 | 13.5 / 27 / 40 | 6.5, 3.5 | 79 | passed; 22% stolen |
| 54 | `66ecf24` | 27.6 / 72 / 151 | 14.2 / 39 / 52 | 12.8 / 27 / 36 | 5.9, 4.4 | 85 | passed; 16% stolen |
| 55 | `f130fcc` | 22.1 / 43 / 64 | 11.1 / 34 / 50 | 15.9 / 30 / 40 | 7.8, 3.9 | 79 | passed; 16% stolen |
| 56 | `66ecf24` | 31.8 / 60 / 66 | 15.6 / 38 / 47 | 17.8 / 33 / 44 | 7.8, 5.6 | 84 | passed; 15% stolen |
| 57 | `f130fcc` | 26.8 / 203 / 482 | 23.1 / 155 / 222 | 10.5 / 15 / 22 | 4.8, 2.5 | 77 | passed; lost 5,540, all proved; 52% stolen |
| 58 | `66ecf24` | 30.3 / 190 / 351 | 17.8 / 90 / 218 | 12.6 / 25 / 56 | 5.4, 4.7 | 85 | passed; lost 669, all proved; 32% stolen |
| 59 | `f130fcc`, 3,000 edits/s for 20 s | 37.5 / 200 / 241 | 27.6 / 143 / 185 | 14.1 / 25 / 42 | 5.1, 4.3 | 105 | passed; lost 2,143, all proved; 46% stolen |
| 60 | `6f32ce3`, faults; the two most starved machines were replaced first | 25.5 / 4,316 / 5,003 | 18.0 / 82 / 165 | 14.4 / 4,272 / 5,002 | | 77 | passed; 28% stolen |
| 61 | the same commit, rolling restart | 22.6 / 70 / 122 | 15.7 / 63 / 102 | 12.3 / 32 / 77 | | | **failed**: 2 edits were enforced after 106 and 122 ms; lost 2,636, all proved; 28% stolen |

No run passed a denied packet or delivered into another tenant.

## Where a wide edit's time goes

The guess was that the relays' updates, acknowledgements and reports queue at their machines. Run 28 confirms it:

| Edits/s | 21 | 308 | 985 |
| --- | --- | --- | --- |
| updates/s from one relay | 1,750 | 8,000 | 20,200 |
| TCP segments/s from its machine, with those of the underlay's tunnel; about as many arrive | 11,000 | 29,000 | 62,000 |
| a datagram through that machine to the median one, over its shortest time, p50 / p90 | 1.8 / 2.7 | 2.2 / 8.4 | 6.1 / 11.0 |
| mean wait for the relays' majority | 2.9 | 4.6 | 7.1 |
| mean etcd write | 6.5 | 5.9 | 6.1 |
| edits on 100 to 1,999 hosts at p50: fastest, median and slowest host | 8.1, 11.3, 18.9 | 8.0, 11.7, 22.5 | 10.9, 17.1, 30.7 |

But at 300 edits/s all of that load costs under 4 ms of 22. The etcd write takes 6, and the slowest host is 7.6 behind the median one even with few edits.
From run 27 I had first blamed the controller's machine, whose etcd write grew from 6.1 to 12.6 ms. Its hypervisor stole a core at those times.

| Change | Runs | Effect |
| --- | --- | --- |
| [leaves](relay-tree.md), with 3 relays instead of 7 | 29 against 30 | The majority takes one round trip, 3.0 instead of 4.9. Wide edits gain 1.5 at p50, which is within the noise; those on every host lose 3. Relays and leaves use 6.0 cores instead of 2.7. At 3,000 edits/s (35 against 36, with other changes) the majority takes 5.2 instead of 13.5. |
| [urgency](edit-urgency.md) | 38, 40 and 42 against 29 and 37 | 0.8M updates instead of 2.4M, 80 switch cores instead of 84 to 85, and 3.3 leaf cores instead of 5.0. At best the p50 is 13.1 above the floor instead of 14.2. Most background edits name addresses that no port has, which favours it. |

So no gain in enforcement is shown over the baseline commit, which is 14.1 and 14.6 above the floor, and the switches use 6% more CPU than its did.
The best run of `e5a402f` is 2 ms nearer to its floor than the best of `66ecf24`. In runs 38 to 40 the commit was slow in both versions. One of the
controllers' machines had half a core stolen just afterwards, but I did not record which controller was active, so that cause is a guess. In run 43 I started
that machine 4 s late, to keep it a standby.

In run 46, an edit on 100 to 1,999 hosts reached its first host after 8.3 ms at p50, the median one after 11.6, nine in ten after 15.1 and the last after 23.6.
No process was short of CPU: on the active controller's machine etcd used 0.54 cores, the controller 0.35 and the network's tunnel 0.35.

| Change | Runs | Effect |
| --- | --- | --- |
| TCP Reno | 47 against 46 | About 0.7 ms less until the median host. Run 49, with BBR, was faster still, so no gain is shown. |
| the leaf at `SCHED_FIFO`, switched every 5 s | 50 | After the first host, at p50: the median host 2.9 against 3.0, nine in ten 5.3 against 5.6, the last 16.0 against 16.3. Within the noise; the machines were 44% busy. |

### Against version 0.1.0

Runs 53 to 58 alternate. The values are p50.

| Measure | `f130fcc` | `66ecf24` |
| --- | --- | --- |
| wide edits, above the floor | 8.1, 11.0, 3.7 | 13.4, 16.2, 12.5 |
| edits on every host, above the floor | 11.8, 13.4, 12.6 | 26.6, 27.4, 21.6 |
| 100 to 1,999 hosts: until the first | 8.3, 9.8, 6.1 | 7.3, 10.9, 7.5 |
| from the first to nine in ten | 5.1, 4.9, 5.0 | 8.2, 8.7, 8.1 |
| switch cores | 78.7, 78.9, 77.4 | 85.4, 83.9, 85.1 |
| cores of relays and leaves | 4.2, 4.2, 4.2 | 2.4, 2.4, 2.6 |

The fan-out is faster. The commit is not at this rate, but at 3,000 edits/s the acknowledgement's p99 fell from 90 (run 36, on other machines) to 25.
No gain is shown in the p99 of enforcement, which follows the worst machine. The first row overstates the gain: the floor was higher in two of the three
runs of `f130fcc`, as was the stolen time. Leaves at `SCHED_FIFO` could also delay the floor's datagram; I did not test that.

Not run: hedging switched off, so its gain here is unknown. `leaf_hedged_updates_total` was 7 to 9% of the messages that the leaves delivered, and 34% at 3,000 edits/s.

## Restarts and faults on 63 machines

Runs 32 and 44 restart etcd's members 4 s apart, the controllers 6 s apart, the relays 4 s apart, then 8 leaves and then 63 switches a second.

| Slowest acknowledgement at each restart | Run 32 | Run 44 |
| --- | --- | --- |
| etcd | 19, 67, 15 | 33, 76, 53 |
| controllers | 48, 123, 211 | 87, 104, 157 |
| relays | 62, 49, 47 | 76, 25, 29 |

In run 32 a takeover took 47 to 62 ms, but a restarted controller loaded the policy for 5.9 to 7.3 s, so the next one stopped while it was
still loading. Requests may have gone to it and waited to be hedged; that is not confirmed. The 2,000 handovers of switches took 2.8 / 12.7 / 33 ms.

All of run 44's losses were sent from its starved machine, whose interface dropped 5,951 packets, 4 to 8 s after the last restart. None is
[proved](loss-accounting.md): the counters are read only before and after the run, and every receiver had been restarted. For 666 of them, as for the 30 of
run 30, a switch's counts were missing too. After run 30 the benchmark asks up to four times, so either that is too few or the cause is another.

In run 52 the slowest acknowledgements were 43, 32 and 35 ms for etcd, 39, 41 and 70 for the controllers, and 38, 34 and 29 for the relays. Its nine slow edits had
reached nine hosts in ten within 47 ms. Seven of them then waited for the machine that lost all 15,092 packets. The switches' counts gave that same number.

| Slowest edit, or longest delay of a packet | Run 33 | Run 51 | Run 60 |
| --- | --- | --- | --- |
| 20 switches killed; wiped (delay) | 181; 661 | 315; 377 | 181; 437 |
| the active controller killed; paused | 148; 265 | 52; 266 | 103; 285 |
| its machine cut off | 253, 282 | 418 | 269, 658 |
| a relay paused; its machine cut off (enforcement) | 115; 47 | 55; 184 | 39; 43 |
| all controllers and etcd members killed | 8,588 | 5,335 | 5,002 |

In run 60's slow takeover, etcd had a new leader about 0.15 s after the cut, and a controller became active only 0.5 s after that. The cause is not traced. Both
surviving machines had themselves been cut off in the previous 16 s.

Runs 35, 37, 38, 40 and 42, with the short election timeout
and no fault, had no takeover and no election. Their switches left a silent leaf 22, 22, 107, 55 and 0 times.

## Where packets were lost

I first guessed that two cores would carry 20,000 packets/s with room to spare, from 5 us a datagram. A scattered packet costs
about 80 us in all on these machines, with wake-ups and the tunnel, hence four cores.

In run 6 the loss lay between a few pairs of machines, each carrying one of the busiest VM pairs: up to 40,000 packets/s of
1,300 bytes. One sender's switch forwarded 1.88M packets and the receiver's saw 1.63M, with no such drop counted in either switch or
kernel. That is past what the network carries, so the workload got a cap for each pair, with the totals unchanged.

In run 9 the losses of three machines add up to 94,740, against 94,636 in all. Only those three had interface drops
(18,100, 3,098 and 987), and their hypervisors stole 373, 136 and 170 s of CPU time.

**The switches' drops in that run were inside fault windows.** They counted 1,232 packets dropped for an expired lease and 4,685
refused opens. Every machine with a refused open had a switch that was killed, and a switch admits nothing until its first
lease. The seven with expired leases each had a restart that took over 320 ms, and a starting switch holds packets for 250.
The most starved machine had no expired lease.

The report now reconciles such counters itself
([benchmark.md](../docs/benchmark.md#where-a-packet-was-lost)). In run 17 one machine had 17% of its CPU time stolen; its VMs
lost 10,913 packets in 8 s, its switches dropped none but by policy, and its interface dropped 11,365 (some were not judged
packets). In run 12 the interfaces dropped 323,545 of the 375,451. Most of the rest went to the most overloaded machine, and no
counter on either machine has them.

The interface is a TUN device with a ring of 2,000 packets, which a user process reads. That is 100 ms of a machine's traffic.
When the process stalls or falls behind, the driver drops packets after the queueing discipline has accepted them, so
`sendmmsg` succeeds and a switch cannot know.

| Option | Decision |
| --- | --- |
| Counters for each pair of switches | Not built then: a lookup for each packet, and a seventh of the switches restart in a run and lose theirs. [Built later](loss-accounting.md). |
| A send window in the switch, from echoed probes, so that packets wait in the VMs' socket | Not built. It might have absorbed runs 8 and 17, but it is congestion control, which a tunnel leaves to the inner protocols. The benchmark's VMs are open-loop on purpose; real ones would slow down. |
| A longer ring | Not tried: the device belongs to the machines' provider. |
| Not counting a lost packet as an allow's old verdict when both switches are clean | Rejected: the counters have no times, so they cannot prove that a drop by policy was not that packet. The report adds `same_host_probes`, which times every edit on every host and never crosses the network. |

Sending less would not help much: in run 10 the switches' own datagrams, mostly backups, were 4 to 5% of their tunnel traffic.

### Run 22

I expected starved machines again, and one such accounts for 4,129 lost packets. But 50,819 were lost from one machine to one other, neither
starved nor dropping at its interface, and 3,824 and 3,202 on two more paths, each in one direction. The worst host behind each path had a forwarding p99 of 983, 590 and
295 ms, against about 25 for its neighbours. All eight hosts of the first sender lost packets, most of them towards that machine.
The provider's tunnel appears to be a TCP connection for each pair of machines, so a queue for one peer that fills and drops would look exactly so. That is
an inference: the tunnel has no counter that I could read, and four of the sender's eight switches had been restarted, which resets theirs. On the third path 3,187
of the 3,202 packets were lost between switches that had not been restarted and had dropped nothing except by policy.

The cap for each VM pair does not bound a pair of machines. Lowering it further would have made the run pass by offering less, so it stays.
After the partition the last packet was lost 3.2 s after the heal, against 0.5 to 1.2 s in earlier runs.

The benchmark now reads a switch's counters just before each restart and again after its recovery, so restarts no longer hide drops.

### Recovery after a partition

The 3.2 s were not reproduced, so their cause is still unknown. In run 24, with the same bursts, separate UDP probes showed that the network
came back 0.3 s after the scheduled time. The 16 switches had a lease within another 0.27 s, and the last packet was lost 0.12 s after the last of those.
On one machine, 50 of 500 switches recovered in 0.6 s, and nine groups of 6 with different phases in 0.2 to 0.45 s. The partition's 45,000 records fit into a
relay's log, so no snapshot is needed.

One delay of our own did show, with nine relays. A switch opened links to nearly all of them at once, and they timed out and reopened together. Their
SYNs are repeated once a second, so the heal was noticed up to a second late, and then with a handshake on every relay. A round now replaces a fifth of
the links. 200 of 500 switches on one shared machine, alternating:

| Partition, s | Last loss before, ms | After |
| --- | --- | --- |
| 30.0 | 693 | 741 |
| 30.4 | 1,295 | 619 |
| 30.8 | 955 | 596 |

That accounts for up to 0.7 s. The rest may not be recovery at all: the figure counts from the *scheduled* heal, which had to reach 256 machines and was
declared uncertain by 3 s, and it includes any packet to or from those hosts that the network lost in the next 5 s. The report now lists where a fault's
last packets were lost, which would tell these apart.

## Scheduling priorities

The guess was that switches wait for a core behind the VMs, and that a priority would remove the tail. The mean wait is 50 to
130 us a wake-up. `SCHED_FIFO` cut it to 4 us, and was the worst run of all: each packet now woke its switch at once (25,000
wake-ups a second on a machine instead of 16,000), the tunnel's process waited five times as long, and its ring overflowed.

Milder settings, 18 s of each in three turns of one run; medians over its seconds, in ms:

| Mode | Forwarding p99 | p99.9 | Slowest host after the median one, p50 / p90 |
| --- | --- | --- | --- |
| default | 11.3 | 20.5 | 4.3 / 9.2 |
| switches and VMs at `SCHED_BATCH` | 10.2 | 20.5 | 4.7 / 10.9 |
| both at nice 10 | 12.3 | 22.5 | 4.4 / 13.6 |
| VMs at `SCHED_BATCH` and nice 15 | 11.3 | 20.5 | 3.9 / 8.8 |
| both kept off one core | 11.3 | 20.5 | 3.8 / 10.1 |
| both at `SCHED_BATCH`, nice 10 and 15 | 11.3 | 18.4 | 4.2 / 9.3 |

None differs beyond the noise, so the daemons set no priority. Each daemon leads its own session, so the nice values were set on
its autogroup; a plain `nice` has no effect between sessions.

## What the tail consists of

Each sample in the report now has the fastest, the median and the slowest host. For edits on 100 to 300 hosts, p50 / p99 in ms
(run 17 by its same-host probes):

| Stage | Run 14 | Run 15 | Run 17 |
| --- | --- | --- | --- |
| the fastest host: request, commit, one relay, applying | 12.2 / 29.8 | 5.9 / 17.8 | 11.7 / 24.0 |
| the median host: half of a relay's burst | 15.2 / 33.9 | 9.5 / 20.6 | 14.0 / 26.4 |
| the slowest host | 19.9 / 46.4 | 16.7 / 39.6 | 28.6 / 58.0 |

Probes cannot lengthen a deny's time, which is the kernel's time stamp on a packet that the switch really delivered. They can
shorten it by one interval. Clock error is 1 to 3 ms.

The last step follows the CPU time that a machine's hypervisor steals. In run 17, the lag of a machine's hosts behind the median
host was at p99:

| Stolen | 4 cores | 8 cores |
| --- | --- | --- |
| under 1% | 3 to 7 ms | 2 to 6 ms |
| 1 to 5% | 5 to 24 ms | 2 to 11 ms |
| over 5% | 12 to 31 ms | 11 to 53 ms |

More cores cut the wait inside a machine (from 1.0 s a second for its switches to 0.2), and halve the usual lag. They do not
protect against theft: the machine that lost packets had 8.

### Relays on machines of their own

A relay's CPU time suggested that it could share a machine with etcd. But each TCP segment costs the machine's tunnel about as much
as it costs the relay, and etcd's messages queue behind a burst of 240 updates. Moving from 3 shared relays to 9 on their own
machines (runs 14 and 15; the two changes were not measured apart) halved the fastest host's time and took the acknowledgement's p99
from 47 to 20 ms. It costs 0.8 more cores of relay time.

### The disk under etcd

The machines' disk that can lose power is a loop device, where a synced write takes 1.3 to 2.3 ms; on the root disk it takes 0.3 to
0.5. Outside bursts, acknowledgements took 8.5 ms at the median on the root disk (run 18) and 13.3 on the other (run 19).

### Choosing machines

`epochwall bench machine` separates machines clearly: in one check the p99 of their own delay ranged from 2 to 35 ms, and their stolen
time from 0.1 to 20%. I expected that leaving out the worst tenth would remove the tail. But theft moves within a minute. In run 17,
40 s after the check, the machines with over 2% stolen in the check averaged 4.4%, and those with under 0.5% averaged 3.4%; the one that lost
packets had been among the best. So the check shows what a set of machines is like, but choosing by it gains little, and runs 20 and 21 did not.

## The edit path in runs 1 to 7

| Stage, mean ms | Run 1 | Run 3 | Run 6 | Run 7 |
| --- | --- | --- | --- | --- |
| waiting for an etcd write to start | 5.6 | 2.3 | 0.5 | 0.5 |
| the etcd write | 8.9 | 4.8 | 8.9 | 6.8 |
| the relays' majority | 3.6 | 2.1 | 4.1 | 3.3 |
| fan-out | 0.5 | 0.6 | 0.2 | 0.2 |

Runs 1 and 3 led to pipelined etcd writes, keeping etcd's leader beside the active controller, and sending clients straight
to it ([etcd-commit-path.md](etcd-commit-path.md)). The first removed the wait. The other two have no figure of their own here,
because the machines changed between runs.

A narrow edit takes 19 ms and a wide one 43 to 48, although fan-out takes 0.2. The difference is the slowest of several
hundred machines: in run 6 hosts on a few machines were the slowest in most edits above 70 ms.

## A paused controller

`bench/control_plane.py failover` now shows a gap of 1.0 s when the active controller is paused, against 0.4 s in release 0.1.0. Since `1b03ddd` its client sends
every edit to the active controller instead of a random one, so no edit reaches another before the client's timeout of 1 s. The takeover itself was not timed apart.

## Against the baseline

`baseline.json` on one machine, alternating, wide edits. The first pair ran on a contended host.

| Commit | Run 1 | Run 2 | Run 3 |
| --- | --- | --- | --- |
| `2a33c10` | 30.1 / 82.0 / 87.3 | 18.9 / 35.4 / 62.0 | 14.7 / 37.6 / 46.1 |
| `4c0cdb0` | 30.9 / 86.2 / 103.2 | 18.5 / 31.5 / 34.0 | 15.9 / 27.7 / 29.5 |

The ranges overlap, so no gain is shown on one machine, where there is no round trip to save.

## The whole fleet with version 0.1.0, in full

```sh
epochwall bench --state-dir fleet --workload bench/workloads/machines-2000-full.json --start-time T --report report.json
```

2,000 switches on 243 machines of 5 vCPUs, nine relays on machines of their own, and controllers and etcd on 3 machines of 8, with
`net.ipv4.tcp_rto_min_us=12000` and a disk sync of about 0.4 ms. The network is tunnelled through the machines' own CPUs, has a round trip of
2 to 3 ms, and carries a few hundred Mbit/s a machine, so the workload caps each VM pair at 2,500 packets/s. The machines' speeds differ by up to
a factor of 2, and their hypervisors stole a median of 2% of their CPU time, at worst 19%.

The steady load lasts 5 minutes: 80,000 VMs, 6,000 tenants, 20.0M connections (259,000 on the busiest host), 5.04M packets/s, 200,000
new connections/s and 300 edits/s. One switch is killed every second, and a group that covers 1.27M connections on 720 hosts
is revoked and restored every 15 s. Faults and bursts follow for 70 s.

This is one run, at `9d0e080`, before the last changes to how a TCP entry is chosen, the third backup and faster reconnection. It **failed** by losing allowed packets. No denied packet passed and none crossed tenants.

| Measure | Result | Target |
| --- | --- | --- |
| enforcement of a *deny* on 100+ hosts, p50 / p99 / max ms (474 edits) | 36 / 104 / 368 | p99 50, max 250: **missed** |
| of any edit on 100+ hosts (936); a lost packet counts as the old verdict of an allow | 36 / 5,474 / 31,390 | the same |
| the same edits, by same-host probes, which the network cannot lose | 36 / 96 / 368 | |
| the same edits, on their median host | 11 / 24 / 32 | |
| on 10 to 99 hosts | 28 / 63 / 496 | |
| on 1 to 9 hosts | 16 / 42 / 2,390 | |
| clock error between machines, ms | up to 4.1 | |
| acknowledgement, p50 / p99 ms | 13 / 25 | p99 20: **missed** |
| forwarding, p50 / p99 ms | 5.1 / 33 | |
| forwarding p99.9 in the second of a revocation, and at other times (medians) | 74 and 66 ms | within 2x |
| denied packets delivered, of 12.8M; packets in the wrong tenant | 0; 0 | 0 |
| allowed packets lost outside fault windows, of 1,827M (counted as P2 violations) | 62,049 | 0: **missed** |
| from a killed switch's restart to its last lost packet, median and max ms | 136, 2,518 | |
| control-plane cores | 2.9 | 3 |

Three paths between two machines each account for 93% of the loss. On them packets were delayed by up to a second, and no switch
counted a drop that explains it, but that version of the benchmark lost the counters of restarted switches. Nearly all the rest involves one machine whose network
interface dropped 4,218 packets. That points at the network; it does not prove that the switches lost nothing.

Some smaller runs on such machines passed with no violation. 161 hosts with the same load on each gave 12 / 25 / 29 ms for edits on 20+ hosts, and 2,000 hosts with
few packets and 4 ms probes gave 14 / 27 / 27 ms on 100+. [journal/fleet.md](fleet.md) has every run, also those that lost packets.

### Faults and bursts

| Event | Result | Target |
| --- | --- | --- |
| 200 switches killed at once, half of them wiped | last lost packet 0.4 s (killed) and 1.6 s (wiped) after the restart | 2 s |
| 10% of the machines partitioned for 30 s | last lost packet 3.2 s after the scheduled heal, whose real time is uncertain by 3 s. [Not reproduced](fleet.md#recovery-after-a-partition): 0.7 s with 160 hosts on 20 machines, and 0.6 to 0.7 s for 200 of 500 switches on one | 2 s: **missed** |
| the active controller's machine is killed, with its etcd member | slowest edit 512 ms | 1 s |
| a relay's machine is killed | slowest edit 25 ms | 1 s |
| bursts of 3,000 edits/s, also from one tenant, during that partition | the other tenants' enforcement p99 89 ms, against 54 ms in the steady load | 100 ms and 2x |
| cold start of every process from the stored policy, with empty switch files | every node healthy after 17.8 s with release 0.1.0; now, with all 2,000 hosts on one machine, 10.9, 10.4, 11.2 s | 30 s |

The final check, which sends on every allowed connection, lost one packet.

### The path of an edit

With a 2.4 ms round trip the floor is about 7 ms: half a round trip each to the controller, the relay and the switch, one for etcd's
majority, and a disk sync. For edits on 100 to 300 hosts:

| Until enforced on | p50 / p99 ms |
| --- | --- |
| the fastest host: the request, the commit and one relay | 8 / 17 |
| the median host | 11 / 24 |
| nine hosts in ten | 17 / 34 |
| every host | 35 / 90 |

The last step is the wait for the slowest machine, and follows the CPU time that its hypervisor steals. In a [trace on 20 machines](slowest-host.md),
where edits on 140 hosts had a p99 of 40 and 46 ms, the update waited in that machine's network path while its switches kept running.
