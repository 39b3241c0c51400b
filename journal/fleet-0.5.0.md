# Runs of 0.5.0 on real machines

[Earlier runs](fleet-0.4.0.md) used 0.4.0 on the same kind of machine. Every run is listed, and no machine was chosen or replaced.

## Questions that one machine cannot answer

One machine carries a ninetieth of the full load, and has neither a lossy underlay nor separate clocks.

1. Where does an edit's time go when each host has its full load, and which unproved losses remain outside the stalls of a machine's own network? `machines-500-full` asks that on 70 machines,
   before any work on speed. It is also the first run on a real network in which an open waits for late replicas.
2. Do the answers hold for `machines-2000-full` after that work, where a wide edit waits for the slowest of 248 machines? No trace of the full load exists.
3. Does `region` get through its set-up, and a zone's partition, loss and return, now that an overloaded machine should recover?
4. How long does the median host of `machines-60` take?

A rehearsal of the scripts on eleven small machines comes first.

## Method

As [before](fleet-0.4.0.md#method), with every daemon [traced](edit-phases.md#method). Each host machine also exchanges ten bare probes a second with each relay's machine, both ways, and the report now gives the second of every
unproved loss. [A stall](../docs/benchmark.md#stalls-of-a-machines-network) is defined by those probes alone, and was defined before the first run. The probes find the scheduled partition as 31 stalled seconds on each of its machines.

Times are ms since the submission, as **the typical edit / the slowest 1%**, for the denies on 100+ hosts in the steady 5 minutes.

## Run 1: `machines-500-full` at 8f9a9642, before the work on speed

63 host machines. The hypervisors stole a median of 6% of the CPU time, over 10% from 17 machines, and at worst 33%. Clock error was up to 2.8 ms. The machines were held for 12 minutes, or 71 core-hours.

**It failed.** No denied packet passed, of 6.5M, none crossed tenants, and no lease lapsed outside the partition. Of 634M allowed packets, 41,194 are proved lost in the underlay, and **21,147 are not, none of them in a stall**.
The switches counted 20,722 drops as `holder_timeout`, on the same machines. That was [a bug of the product](bugs/held-syn-acks-replace-each-other.md), which the comparison with the probes showed at once.

| Phase, 549 denies | Limit | Half of the nodes | 90% | The last | Tail |
| --- | --- | --- | --- | --- | --- |
| the sequencer reads the request | 0.9 | | | 2.0 / 16 | |
| the etcd write starts | 0.9 | | | 2.6 / 17 | |
| the etcd write returns | 3.1 | | | 7.5 / 26 | |
| a relay reads it | 4.0 | 9.0 / 31 | | 11.4 / 36 | |
| a leaf reads it | 5.0 | 11.5 / 33 | 14.9 / 35 | 31 / 101 | 15 / 88 |
| a switch reads it | 5.0 | 12.8 / 34 | 16.6 / 37 | 38 / 125 | 20 / 111 |
| the switch has applied it | 5.0 | 13.0 / 34 | 17.0 / 37 | 39 / 127 | 21 / 112 |
| **the last packet with the old verdict** | 5.0 | 10.6 / 32 | 13.6 / 34 | **30 / 96** | 15 / 84 |
| a bare datagram | | 3.0 / 13 | | 26 / 109 | |

The limit is five one-way trips and one `fdatasync`. The shortest round trips were 1.7 ms to the controllers and 2.0 to the median host; the sync's 0.5 ms are those of [the earlier run](edit-phases.md).

Up to the 90%, the 17 ms were 0.6 computing, 0.5 on disk, 4.5 sending and 11.4 waiting: 4.8 for the control plane's threads, 4.9 to get into a host's machine, and 1.7 for a switch to wake there. These are differences of medians.
The host machines computed for 14% of their time, spent 34% in the kernel, were idle for 44%, and had 8% stolen. A switch waited 0.13 ms for a core at each wake-up.

The last hosts were on slower machines: the five that were last in 339 edits had 16 to 30% of their time stolen, against a median of 6%. The slowest host is within 5 ms of the bare datagram, so what the product can still gain here is on the median host's path.

The switches took 49.4 cores, or 99 ms a second each. Of their tunnel datagrams 93% were tenants' packets, and 90% on the worst machine.

## Run 2: `machines-2000-full` at 21fe123d, after the work on speed

248 host machines, **the noisiest set so far**: the hypervisors stole a median of 11% of the CPU time, over 10% from 143 machines, and 64% from the machine of one of the four hot hosts. Clock error was up to 10 ms.
Set-up took 106 s and judging 110 s. The machines were held for 18 minutes, or 383 core-hours.

**It failed,** with far more unproved losses than 0.4.0's run. No denied packet passed, of 16.8M, and none crossed tenants. Of 2,430M allowed packets, 8,727,779 are proved lost or late in the underlay, and 6,409,117 are not.
585,250 of those fall in stalls. The other 5,823,867 count as the product's.

| Unproved losses | Where | Cause |
| --- | --- | --- |
| 3,834,441 | every host, in seconds 433 and 434 | All three relays were restarting at once, so every lease lapsed. The workload restarts one every 4 s, and two took 10 s. [An open bug](bugs/rolling-relay-restart-stops-leases.md). |
| 1,889,936 | to or from the hot host with 64% stolen, throughout | Its switch could not carry 48,000 packets/s: its sockets overflowed, and the interface dropped 4.9M more. The probes show no stall, so this is a lack of CPU time. Not traced further. |
| 583,642 | in stalls, 92% of them on three machines with 14 to 53 stalled seconds | Their switches logged lapsed leases. |
| 100,145 | outside stalls, on the 39 other machines whose interfaces dropped over 10,000 packets | **Not traced.** Leases also lapse under a loss that lets some probes through, which is my guess. |
| 953 | between all other machines | **Not traced.** |

No counted drop was a `holder_timeout`, which run 1 had 20,722 of. But the switches' counters cover only a tenth of the packets here, for [the same reason](fleet-0.4.0.md#run-3-machines-2000-full-at-9ba95f2a) as before.
Of the tunnel datagrams that they do cover, 92% were tenants' packets, and 92 to 96% on the four worst machines. So the switches' own messages did not fill those networks.

| Phase, 549 denies | Limit | Half of the nodes | 90% | The last | Tail |
| --- | --- | --- | --- | --- | --- |
| the sequencer reads the request | 0.6 | | | 1.7 / 14 | |
| the etcd write starts | 0.6 | | | 2.5 / 16 | |
| the etcd write returns | 2.3 | | | 7.4 / 29 | |
| a relay reads it | 2.9 | 11.9 / 44 | | 18 / 493 | |
| a leaf reads it | 3.7 | 17.0 / 44 | 30 / 79 | 400 / 3,647 | 368 / 3,603 |
| a switch reads it | 3.7 | 17.7 / 46 | 33 / 88 | 453 / 5,104 | 422 / 5,071 |
| the switch has applied it | 3.7 | 17.9 / 46 | 33 / 88 | 464 / 5,105 | 425 / 5,072 |
| **the last packet with the old verdict** | 3.7 | 14.9 / 42 | 26 / 74 | **341 / 1,371** | 315 / 1,347 |
| a bare datagram | | 6.0 / 12 | | 160 / 1,726 | |

The shortest round trips were 1.2 ms to the controllers and 1.6 to the median host. With the loaded last trip the limit is 8.9 for the median host, which took 1.7 times that; the last host took 2.1 times its limit in the typical edit, and 0.8 times in the slowest 1%.
There the lease ends the old verdict before the edit arrives.

Up to the 90%, the 33 ms were 0.6 computing, 0.5 on disk, 3.2 sending and 28.6 waiting: 8.8 for the control plane's threads, 17.2 to get into a host's machine, and 2.6 for a switch to wake there.
The host machines computed for 12% of their time, spent 33% in the kernel, were idle for 41%, and had 14% stolen.

The five machines that were last in 308 edits had 47 to 54% of their time stolen, and their interfaces dropped 41,000 to 657,000 packets each. The edit is late before their leaf reads it. Their network is a ring that a user process reads,
so [a control link's priority](edits-before-packets.md) has no queue to pass. I did not trace why the typical edit took twice as long as a bare datagram; the floor's datagrams need no acknowledgement from a machine that drops what it sends, and TCP does.

The switches took 161 cores, against 171 for 0.4.0 and a target of 120. Each took 81 ms a second, against 99 in run 1. [The scaled workload](switch-cost.md) had predicted 136; these are single runs on different machines, and stolen time inflates the count.
The coalescing interval of 4 ms and the noisier machines doubled the typical packet's delay, from 4.6 to 9.2 ms.

## Run 3: `region` at 21fe123d

135 machines of 3 cores with 74 hosts and a leaf each, six relays on 4 cores, three zones and an MTU of 9,000. Nothing was traced. The hypervisors stole a median of 5%, and at worst 27%. The machines were held for 34 minutes, or 256 core-hours.

**It reached its load for the first time, and failed under it.** No denied packet passed, of 209,306, none crossed tenants, and every acknowledged edit was durable. Of 224M allowed packets, 18.8M were lost outside the faults:
18.0M without proof, of which 3.3M fall in stalls. 39,928 leases lapsed on hosts without a fault.

| Step | Result | [0.4.0's last attempt](fleet-0.4.0.md#run-10-region-on-twice-the-machines), with 33 hosts a core instead of 25 |
| --- | --- | --- |
| registering 10,000 hosts | 13 s | 20 s |
| creating and loading the policy | 152 s | 220 s |
| opening connections | the planned 250,000 a second up to 97M; 99.4M after 563 s | stopped at 72.7M |
| machines with no idle time | 1 of 135 | 29 of 102 |

That one machine, with 14% stolen, never finished its opens, so I ended the set-up there; the report lists that as a failure. It stayed saturated throughout. Its switches took 62% of it in a flat profile, and the network's own process 18%.

| Second | Event | The relays' threads, in cores | The median machine's idle time | Unproved losses a second |
| --- | --- | --- | --- | --- |
| 0 to 30 | 1,500 edits/s | 0.5 to 0.8 | 32 to 38% | 2,300 to 3,200 |
| 30 to 50 | 1,000 new ports a second in the tenant that is on every host, and 500 more edits | 0.8 to 1.0 | 12 to 20% | 22,000, then 85,000 |
| 50 to 70 | none | 0.9 to 1.0 | 7 to 9% | 101,000, then 65,000 |
| 70 to 140 | the zone's partition and its wipe | all that ran stayed near 1 | 9 to 26% | mostly excused |
| 140 to 180 | the zone returns | 1.0 on the four that had kept running | 25 to 30% | about 100,000 |
| 220 to 260 | the load has ended | 0.4 to 0.9, falling | 54 to 60% | 57,000, then 33,000, in the final check |

- **The collapse begins with the new ports, before any zone's fault.** The relays' single threads saturated then, and the host machines nearly did. Both stayed so after the burst had ended, and edits took over a minute to be acknowledged. Which of the two keeps the other overloaded is **not traced**.
  [`bench/region.py`](../bench/region.py) carries the same burst, but its subscribers discard their updates and never fail over.
- **The zone's partition, loss and return are therefore still untested** on a healthy region. Edits resumed after 1.5 s and 0.9 s, but its hosts had not been restored by the end: the switches counted 6.2M drops as `restore_timeout`, and 3.8M as `unknown_port`.
- **It did not recover within 10 s.** Five minutes after the load, 130 machines had idle time again, and five had none. On the worst machines that returned counters, the switches' own datagrams were up to four times the tenants'.
- The switches counted 28,762 drops as `replayed`, which no other run had. That is a lead, perhaps on wiped switches.

Even the first 10 s were slow: a wide edit took 10 to 52 ms on its median host, and up to 3 s on its last.

## Run 4: `machines-60` at 21fe123d

63 host machines of 6 vCPUs, for the workload's 40 s. The hypervisors stole a median of 9%, and at worst 32%. The machines were held for 4 minutes, or 27 core-hours.

**It passed.** No lease lapsed, and all 1,454 lost packets were proved lost in the underlay.

| Phase, 125 denies | Limit | Half of the nodes | 90% | The last | Tail |
| --- | --- | --- | --- | --- | --- |
| the sequencer reads the request | 0.5 | | | 0.8 / 4.6 | |
| the etcd write starts | 0.5 | | | 1.1 / 4.8 | |
| the etcd write returns | 1.9 | | | 4.7 / 11 | |
| a relay reads it | 2.3 | 5.9 / 13 | | 8.1 / 26 | |
| a leaf reads it | 2.8 | 8.3 / 15 | 11.4 / 20 | 25 / 95 | 13 / 84 |
| the switch has applied it | 2.8 | 9.1 / 18 | 13.1 / 24 | 36 / 130 | 21 / 117 |
| **the last packet with the old verdict** | 2.8 | **7.2** / 15 | 10.0 / 18 | 24 / 94 | 13 / 86 |
| a bare datagram | | 2.1 / 5.0 | | 22 / 87 | |

The median host meets its target of 8 ms, from 13.8. **Much of that is the machines':** their round trip was 0.9 ms instead of 1.2 to 1.4, and 0.4.0's active controller had a quarter of its time stolen. Against the limit with the loaded last trip,
it went from 2.4 times to 1.6. The last host is within 2 ms of the bare datagram. The five machines that were last in 92 edits had 25 to 38% stolen.

## What stands in the way

| Target | Result | Obstacle |
| --- | --- | --- |
| no unproved loss at full load | 6.4M | a relay's slow restart, and hosts that get too little CPU time for their packets |
| denies within 10 ms of a bare datagram, and 1.25 times it at p99 | met in runs 1 and 4; in run 2 only at p99 | machines that drop what they send |
| 120 cores | 161 | [a wake-up's cost in the kernel](switch-cost.md), with 1.8 packets in a tunnel message |
| a region through a zone's faults | collapsed earlier | a relay has one thread, and the burst of ports saturates it together with the hosts |
