# Accounting for lost packets

## The problem

On [real machines](fleet.md) nearly every large run lost packets, and the evidence pointed at the machines' network. The
benchmark could only count them as violations of P2, and a probe lost after an allow as the old verdict, which turned a p99 of
104 ms into 5,474 in run 22. The switches now count what they send to and receive from each peer, across restarts.

## The first proof: counts

| Option | Decision |
| --- | --- |
| Subtract the interfaces' drop counters | Rejected: run 22 lost 50,819 packets that no interface counted, and the counters include other traffic. |
| Use the switches' own `tunnel_loss` | Rejected: it lags by minutes ([below](#the-switches-estimate)). In run 27 it rose by 46,921 while 8,515 datagrams were lost. |
| For each pair of machines, require sent less received to cover the VMs' loss | Rejected: packets that did not have to arrive, such as all those sent to a killed switch, would cover as many silent drops. |
| For each pair of hosts, require it to equal all that the VMs missed | Exact, but it fails on any path where the policy dropped a packet, since the sender usually drops those. Kept as one of two ways to pass. |
| The same without the packets that the policy may have dropped, if both switches' input equals their output plus their drops by policy | The other way. A silent drop upsets that balance, whatever the underlay does. |
| Log each packet in the switches | Not built: it would change the path that is measured. |

The counters are read twice, with no packet in flight. A path is proved whole or not at all, so the hosts can simply judge
their logs a second time, and the first judgement stays in the report as `strict`.

### What a review found

In each of these cases the first version reported `underlay_loss` for a loss that it had not proved.

| Case | Change |
| --- | --- |
| The receiver rejects a datagram's tag or header, so no peer's count includes it. | Its paths are unproved. |
| A killed switch's socket stays closed past the recovery limit. | No loss toward a restarted switch is proved. |
| A switch wrongly denies a packet, and the underlay loses a stray one, or one sent just before a deny. | A stray packet is deniable only if its bundle is ever denied, and no packet is if its allow had taken effect and a later one passed under it. |
| The underlay loses a heavy load's packet, which no VM logs. | Nothing is proved in a run with heavy loads. |

### Why it was replaced

- A drop before the receiver's counter, or after the sender's, looked like the underlay. The mutant `drop_before_counting` passed
  when every path was lossy. A wrong denial could hide behind a deniable packet that the underlay had lost.
- It proved nothing on a path of a restarted, wiped or isolated switch, or in a run with heavy loads. Run 44 lost 5,794 packets at one
  machine's interface and proved none, and the whole fleet's workload has all of these.
- Counts were missing. In run 44, 187 switches had answered a `/metrics` reading after its deadline, which for a planned restart is 250 ms away. In
  run 30 one switch had missed its `GET /v1/peers`, whose retries then had no delay between them.

| Way to extend it | Decision |
| --- | --- |
| Keep drop counters and the sockets' age across restarts, and count policy drops for each peer | Not built. It covers handovers, but not wipes or partitions: about 30% of the full workload's paths. One unproved path fails a run. |
| Counts for each period, by a colour bit in the header or a pause in the load | Not built: a million counts to read for each period, and the period of a fault stays unproved. |
| **Capture the packets' labels where they leave and enter each machine** | Chosen. |

## The present proof: captures

Counts say how many packets a path lost, and all the difficulty was in deciding *which*. Every packet already has a label, so a capture says which.
A departure adds 1 to the packet's balance and an arrival subtracts 1. Storing only differences between consecutive sequence numbers makes that
two entries for a stream without gaps, and the machines' entries cancel when they are summed. A redirected packet has a balance for each hop.

The arrival socket is a raw UDP socket, not a packet socket, because it sees only what has passed the input firewall, where `lose_packets` drops.
The departure socket sees only what has passed the queueing discipline. Only a departure towards the packet's receiver counts: a review found that
packets misrouted to an isolated third switch passed for the underlay's loss. Its nine other mutants all failed the run.
If the arrival socket overflows, nothing towards that machine is proved. The switches' counts remain as a second measurement that must agree.

All three silent-drop mutants now fail with 5% loss on every path. The tests of the review's cases were kept, and now require that
exactly the one dropped packet is a violation, where before its whole path was.

The whole fleet's workload, reduced to 20 hosts and 60 s with 0.1% loss on every path, proved all of its 635 lost packets, through kills, a wipe, a
partition, handovers, migrations and heavy loads.

On real machines, [runs 47, 50 and 52](fleet.md) proved all of their 123, 6,844 and 15,092 lost packets, the last while every switch was restarted.
The capture's kernel hook and search were under 1% of the samples in a profile of one machine.

What it cannot prove:

- Anything without `CAP_NET_RAW`, or a drop in the sender's queueing discipline. Both fail the run.
- A probe that the underlay loses before the first one arrives still counts as the old verdict.

## The switches' estimate

I first blamed run 27's `tunnel_loss` of 46,921 on delayed packets. The reports point at the set-up instead, whose losses the hosts repeat and
nobody counts. A switch asks one peer every 500 ms, so it finds them during the load. The counter rose only in runs whose set-up took longer than the usual 13 s
(41, 17 and 21 s), and stayed 0 in run 44, where packets were delayed by 1 s. A delay of over one interval did count as a loss, though, so a
shortfall now counts only if an answer 2 s later still shows it.

## The floor

The floor is a datagram from the benchmark straight to each machine. A probe through the controller's and a relay's machine
was 2 to 6 ms later at the median machine alone (run 28), but that wait is behind Epochwall's own traffic, so it is not a floor.

## Late packets, cut-off hosts and floors

On 255 machines, 0.3.0's benchmark could not explain about 5,900 losses. Their send times suggested that the network had delayed them past a revocation.

**Arrival times.** A time for every packet would be 600M records. But a judged packet is sent at least 0.5 s before the next deny, and carries its send time. So a capture
records only packets that are 0.5 s old, at both ends. A late departure means that the sender's switch held the packet, and proves nothing. Neither does a packet that
arrived more often than it was seen to leave: its first copy may have been in time. The time is the kernel's, because a stalled capture thread would make a timely packet look late.
Shifting the 0.5 s of grace by the delay was not chosen: it would excuse packets that arrived before the deny. This has run only against a model network and on a loopback
socket, since the kernel used had no `netem`. Whether it explains those 5,900 is unknown.

**`cut_off_host_admitted`** went by a SYN's delivery, so 17 SYNs that had waited at a killed switch were violations in one 6 s run. Judging by the send time alone would miss a cut-off
host that holds a SYN and admits it late. So the delivery still decides, unless something else can have delayed the SYN. SYN-ACKs are now judged too, which
[found a bug](bugs/cut-off-host-completes-reused-tuple.md) in its first run.

**Batches.** Edits of one batch had one time, and measured edits are planned first, so they were always submitted first. They now keep the order of their unrounded times.
Figures with `batch_interval_ms` from before 0.4.0 are too low by an unknown amount.

**Floors.** The floor was the slowest of all machines, over the whole run. Each edit now has the nearest probe's, within 24 ms, on its own machines. A probe at each edit's exact time was not
chosen, because its datagrams would compete with that edit.
