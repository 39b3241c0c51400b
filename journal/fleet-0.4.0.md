# Runs of 0.4.0 on real machines

[Earlier runs](fleet.md) used 0.3.0 and its predecessors, on the same kind of machine. Every run is listed, and no machine was chosen or replaced.

## Questions that one machine cannot answer

1. Do the promises hold with a full host's packet rate on a real network, now that the tunnel is encrypted, leases travel in datagrams and the benchmark proves late packets?
   One machine carries a ninetieth of that load, and has neither a lossy underlay nor separate clocks. `machines-500-full` gives each host the full load on 69 machines,
   so it runs first, to find faults at a quarter of the cost.
2. Do they hold for `machines-2000-full`, where a wide edit waits for the slowest of 248 machines, and how many cores do the switches use?

## Method

Three controllers with etcd on 6 cores each, three relays on 4, the benchmark on 8, and 8 or 9 hosts and a leaf on each 5-core machine. The hot host is alone on its machine.
MTU 1,500, a round trip of 2 to 3 ms, and etcd on the root disk. The network is tunnelled through two user processes on each machine. The two machines of the external `kill` faults
had all their nodes killed with SIGKILL; the partition was a real one. Times are ms as p50 / p99 / max, for edits on 100+ hosts in the steady 5 minutes.

## Run 1: `machines-500-full` at 3bfc7599

**It failed.** No denied packet passed, none crossed tenants, and no lease lapsed outside the partition. The hypervisors stole a median of 4% of the CPU time, at worst 25%.

| Measure | Result |
| --- | --- |
| the bare datagram to the slowest of an edit's machines | 43.8 / 290 / 381 |
| denies | 44.4 / 337 / 637 |
| all edits by same-host probes | 43.4 / 529 / 2,897 |
| all edits, where an unproved loss counts as an allow's old verdict | 43.9 / 10,495 / 35,500 |
| the median host | 9.1 / 24 / 39 |
| acknowledgement | 10.4 / 34 / 84 |
| allowed packets lost outside faults, of 634M | 901,032: 633,273 proved lost in the underlay, 6,508 proved late, 261,251 unproved |

All but six of the unproved losses involve one machine, which was 79% busy with 15% stolen. Its interface dropped 617,743 packets, and it delayed others by up to 30 s.
Its capture missed 2M arrivals, which voids every proof towards it, and missed departures too. So the benchmark could not prove what the interface's counter suggests.

| Finding | Change |
| --- | --- |
| The capture's 64 MB hold about a second of a machine's datagrams, and it drained departures before arrivals. | 2 GB for each socket, and arrivals first. |
| The switches dropped 253 packets of same-host opens as `holder_timeout`, on two machines whose network stalled for over 2 s. Three of the six other losses are these. | Such packets now wait for up to 10 s. |
| The other three could not be traced, because the report had five examples for the whole run. | Each host lists its own. |
| The switches appeared to use 1.3 cores, because the rolling restart reset their counters. | CPU time is taken over the steady period. |

## The region's question

Does the design hold 10,000 hosts and 100M connections through a zone's partition, loss and return? A host needs about 110 MiB with its simulated VMs, so the region needs
1.1 TiB, and one machine has an eighth of that. The fewest machines that hold it are 45 of 32 GiB, with 222 hosts on each.

## Run 2: `region` at a8fbcf98

45 machines of 8 cores with 222 hosts and a leaf each, three controllers, five relays and three zones. The hypervisors stole a median of 7%, at worst 32%.

**It failed in its set-up,** before any tenant's packet. Registering the 10,000 hosts took 51 s. Binding the 400,000 ports then overloaded the relays' single threads, and the region did
not recover in the four minutes until the benchmark gave up. Two feedback loops kept it there:

- Over 80% of the switches left their slow but live leaf for a relay, where each needed its own copy of every snapshot. Leases lapsed again and again.
- Each switch sent about 500 peer datagrams a second, against 5 when healthy. A machine's network carries about 40,000, so one interface dropped 11M, and its switches used 4.5 cores.

The second is reproduced by 12 hosts with 40 ports each and a lossy tunnel. Every stream to a holder retried on a timer of its own, so it took a datagram, a wake-up and a plan.

| For each switch | Datagrams/s at 99% loss | CPU | At 80% loss | CPU |
| --- | --- | --- | --- | --- |
| before | 220 | 1.5% | 340 to 400 | 4.5 to 5.8% |
| silent streams retry together | 90 | 0.7% | 150 to 175 | 1.9 to 2.6% |

The first five attempts keep their times, because they decide when a holder has failed. Pings for an uncommitted placement, 50 a second to each silent holder, now also back off.

The first is reproduced by 100 switches behind a leaf on a 10 Mbit/s link, and fixed at cc9d596b.

## Run 3: `machines-2000-full` at 9ba95f2a

255 machines. The hypervisors stole a median of 4% of the CPU time, over 10% on 56 machines, and at worst 51%. Set-up took 62 s, and the machines were held for 15 minutes, or 356 core-hours.

**It failed.** No denied packet passed, of 16.9M, and none crossed tenants.

| Measure | Result | Target |
| --- | --- | --- |
| the bare datagram to the slowest of an edit's machines | 87 / 655 / 877 | |
| denies | 139 / 1,273 / 1,544 | 97 / 829: **missed** |
| all edits by same-host probes | 132 / 2,451 / 3,003 | |
| all edits, where an unproved loss counts as an allow's old verdict | 135 / 10,251 / 35,500 | |
| the median host; a bare datagram to the median machine | 11.5 / 26 / 48; 5.7 / 9.7 / 18 | |
| acknowledgement | 13.0 / 31 / 60 | |
| allowed packets lost outside faults, of 2,432M | 3,006,718: 2,928,117 proved lost in the underlay, 21,619 proved late, 56,982 unproved | no unproved one: **missed** |
| switches | 171 cores, or 33 us for a packet through both; 1.7 packets in a tunnel message | 95: **missed** |
| 200 switches killed, half of them wiped; a partition of 25 machines; the active controller's machine | last loss after 1.3 s; 4.7 s, with 3 s of uncertainty; edits resume in 181 ms | |

No capture overflowed, and the report's counters show no `holder_timeout`. In the 1,000 worst pairs of machines, 99% of the 51,542 unproved losses involve eight machines. Each of their interfaces dropped
9,000 to 655,000 packets, and the worst delayed packets by 46 s. The logs of five of them have 80 lease lapses, of up to several seconds. Such a host is cut off in effect: it misses allows, and promise 3 makes it
drop what it cannot prove. The benchmark excuses only scheduled faults, and cannot prove that a *lease* was lost in the underlay, so these stay violations. That they were caused so is an inference.

The tail of the denies is on the same machines. The floor's own datagrams travel towards them, and none was lost; what these machines drop is what they send, which includes TCP's acknowledgements.

The switches' counters cover only a fifth of the packets. The sample before a rolling restart has 250 ms, and one stalled machine makes a whole group's samples late. So the counted drops, 6,251 `lease_expired`
and 2,442 `admission_closed` outside the partition, are lower bounds.

The CPU time is that of [wake-ups](wake-ups.md#the-floor): a switch handles only 5,000 packets a second, for so many peers that few share a datagram.

## Runs 4 and 5: `region` at f187b0cb

The machines of run 2's kind, a new set for both runs. The hypervisors stole 2 to 24%. **Both failed in their set-up,** when a simulated host did not answer within 90 s.

Registration took 17 s, switches stayed on their leaves, and those that were sampled in run 4 had loaded the largest tenant. I blamed that run on its 1.3M opens a second, four times what
45 such machines carry, and lowered the set-up's rate to 200,000. That was at best half of the cause: run 5 failed in the same way.

After it, two thirds of the machines were nearly idle. The others stayed at a load average near 100, and seven dropped 11,000 to 41,000 packets a second at their interface. On one of those:

- 45% of the datagrams had the size of a ping or a lease request;
- the holder planner took about 40% of the CPU time, and leases lapsed 2,000 times a minute.

An overloaded machine's switches all find their holders silent. Each then planned every 5 ms and pinged 24 candidates, which kept the machine overloaded. Other holders cannot help a switch whose
own machine is the cause, and the lack of a relay's lease shows that it may be. Without one, a switch now pings no candidate and, while a holder is silent, plans four times a second.
With 26 hosts that are cut off from the relays at 80% loss, each sent 45 to 58 datagrams a second instead of 130 to 152.

## Runs 6 to 8: `region` with that change

A third set of machines, of which the hypervisors stole 2 to 38%. **None of the three reached the load.**

| Run | Change | Result |
| --- | --- | --- |
| 6 | d2dd36bc | The benchmark gave up as before, with a third of the machines dropping packets. But they recovered by themselves: 80 s later none dropped any. |
| 7 | The benchmark waits until the switches are healthy. | They were, 220 s after the policy's creation began. It then gave up in the same way on a nearly idle region, so this failure was its own. Most likely its 10,000 handshakes and plans at once outlasted the hosts' timeouts. It may have been part of the earlier failures too. |
| 8 | It calls 256 hosts at a time. | The switches were healthy after 240 s, and the plans took 30 s. Connections opened at about 110,000 a second, not 200,000, which would have missed the start time. I stopped it at 16M. |

In run 8 a machine that kept up sent 25,000 datagrams a second, so 45 machines are near their network's limit even at that rate. A quarter of them were past it, and offered 50,000 to 150,000.
On one of those, over half of the datagrams were of full size. The opens' packets are small, so these are probably replicas: repeated rounds, and fills of newly chosen holders.
That feedback loop is open. Replication has no congestion control for a whole machine.

The machines used 11 to 14 GiB of their 32, so memory would allow fewer. Their network needs more: about 90, or a set-up of 20 minutes.

## Run 9: `machines-60`, traced

It failed too. [Where an edit's time goes](edit-phases.md) has it.

## Run 10: `region` on twice the machines

The region's question is still open. Since run 8, [replication has congestion control](replication-congestion.md), relays no longer copy each switch's snapshot, and the set-up yields to slow machines.
This run has 102 machines of 3 cores with 98 hosts each, so that each machine's network carries under half as much.

The code was 1db331f4, with six relays and an MTU of 9,000. In three samples the hypervisors stole a median of 7 to 12%, 40% or more from five to eleven machines, and up to 60% from the active controller's.
The machines were held for 23 minutes, or 136 core-hours. **It failed in its set-up,** at 72.7M of the 100M connections. No load was offered, so it says nothing about edits or a zone's partition.

| Step | Result |
| --- | --- |
| registering 10,000 hosts | 20 s |
| creating the policy and loading it everywhere | about 220 s. Most machines were idle by then, and the wait was for three. No controller was replaced. |
| opening connections, of 250,000 a second planned | about 180,000 at first, 90,000 after 8 minutes, and 15,000 after 13 |
| machines with no idle time | 12 of 102 after one minute of that, and 29 after 13 |

I had set a start time when the remaining machine time would just cover the load. Handing it to the saturated machines took 109 s, so it had passed, and I stopped the run.

**A saturated machine stayed saturated.** The opens' own backoff and replication's window were not enough. One such machine was sampled each second and profiled twice:

| | Before the opens | Saturated | 50 s after the last tenant's packet |
| --- | --- | --- | --- |
| idle; stolen | 84%; 1% | 0; 14% | 0; 14% |
| its 98 switches' share of the machine | 5% | 55% | 57% |
| wake-ups of one switch a second | 15 | about 100 | about 115 |
| CPU time for each | 90 us | 170 us | 150 us |

Its leaf logged 686 slow round trips to a relay, with a median of 0.56 s and a maximum of 2 s. I first wrote 1.3 to 10 s, from the recorder, which after a timeout took each reply for that to a later request.

The last column overlaps the scheduled wipe of another zone, which the machines injected although no load ran, so it does not prove that the state lasts without any cause.
In it the tunnel's own process took 16% of the machine, the switches' system calls 19%, and holder planning about 15%, mostly as cache misses in its trees. The rest is flat.

A switch whose holders answer that late retries, pings and plans, at 1.7% of a core and about 120 datagrams a second. That is harmless with one switch on a machine. With 98 on three cores it is
the whole machine, and the machine's queue is what makes the holders slow. Limiting plans to ten a second would free about a tenth of it, and was not built. The retries would have to follow a measured round trip of a second or two,
which conflicts with replacing a dead holder in 3 s, or the region needs about three times the cores.
