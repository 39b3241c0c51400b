# How the benchmark judges and measures

The benchmark must judge every packet of 20M connections from outside, time an edit on its slowest host, and leave the
machine to the system under test. Several first attempts measured the benchmark instead. This entry records them.

## An exact check that stays cheap

**Bundles.** Rules do not match on the client's port, so all connections from one VM to one service of another have one
verdict. The fleet's 20M connections are about 310,000 such bundles. A connection costs a host one bit (is it open?),
because a packet's label says what it is and the reply follows from the label.

**What to record.** Three designs were considered; only the last was built.

1. Hosts record runs of delivered packets and the gaps between them. A gap gives only bounds on when its packets were
   sent. For a stream with one packet in 10 s, nearly any fault or edit nearby would excuse it.
2. Hosts judge as they go. But a verdict is certain only 2 s after an acknowledgement, which hosts would have to be told
   during the run, over links that the faults cut.
3. Hosts log the time of every packet, 4 bytes at each end, and judge afterwards in two rounds: receivers list the
   sequence numbers that arrived, and senders get those lists and the verdict timelines.

The third has no heuristics and needs no message during the run. On 256 machines it judged 238M packets, and read the
policy back, in 8.7 s.

**Receive times are the kernel's** (`SO_TIMESTAMPNS`). P3 is about when the switch hands a packet over, and a host that is
descheduled would otherwise turn a correct delivery into a late one. It also lets a host read its socket only on a tick.

**Same-host probes.** The first plan was a ring of probes, each host to the next. Either end stops a denied connection, so
a ring never shows its slowest host. A unit test now delays one host of four by 300 ms and requires every edit to be
reported at 300 ms. The price is that tenants have their VMs in pairs.

**That the checks can fail** is tested twice: in virtual time against a model network with one defect each (a single lost
packet among 10,000 gives exactly one violation), and end to end, with five deliberately broken switches, an undeclared
kill and a change to the stored policy. A review of the checks against the guarantees found two excuses too wide: a cut-off
host excused any connection that the run ever edited, and the time without a root lease lasted until the end of the longest
overlapping fault. Both were narrowed and have tests, and the fault workloads pass with the narrower rules.

## The API client caused the outage that it measured

Edits during faults, with the slowest edit's time to acknowledgement. The machine was shared, at load averages of 50 to
140, so only the large differences mean anything.

| Client | Fault | Slowest edit |
| --- | --- | --- |
| gives up an attempt after 500 ms and retries elsewhere; up to 512 connections to each controller | active controller killed for 2 s | 113 s; the backlog outlasted the 100 s run, and 25,178 of 30,231 edits were retried |
| keeps attempts open, and repeats them only if a controller is silent; up to 192 connections | the same | 5.0 s |
| the same, with connections added as in TCP's slow start, up to 512 | all of etcd paused for 3 s | 6.4 s, and the edit thread ran 1.25 s late |
| a fixed pool of 48, opened before the run | the same | 3.07 s, and the thread ran at most 8 ms late |

Giving up an HTTP/1.1 request closes its connection, so every retry cost a TLS handshake at both ends. The handshakes
delayed the other requests past their timeouts, and the overload sustained itself. The wrong guess, made twice, was that a
backlog needs more connections. It needs none: 48 connections at 20 ms an edit drain 2,400 edits/s.

Another guess was that the thread was blocked in the kernel. `strace -T` did show `socket()` taking 16 and 18 ms for the
descriptors 256 and 512, where the descriptor table doubles. That is real, but it was 3% of the delay.

A related error made slow edits look fast. A verdict's period began at the edit's *scheduled* time. When a deny was
acknowledged after the scheduled time of the allow that undid it, the deny was reported at exactly 4,000 ms and the allow
at 0. Periods now begin when an edit is really sent, and an edit that outlasts its probes counts with its acknowledgement.

## One machine: the control plane starved

In the first run with 500 hosts (shared machine), edits took 10 s at the median. The three controllers had 0.35 cores in
all: the fair share of a few processes among a thousand busy ones. `control_plane_core_share` now keeps switches and hosts
off 8 of the 32 cores. The change was not measured by itself; with it, 2,000 hosts on the same shared machine had
acknowledgements at 12 ms (p50) and 54 ms (p99) while their own cores were saturated.

## The cost of the simulated hosts

A profile of one host showed wake-ups and system calls, not packet work: a third of the samples in the context switch, a
third in `sendmsg`. Two changes were made together. A flush is one GSO batch, padded to its largest packet, instead of
one for each size. Probes that are further apart than the tick are sent on the tick. On the baseline the hosts went from
6.1-6.3 cores (shared machine) to 4.7-4.9 (idle machine), so even their joint gain is only an indication.

## Scale on one machine

Commit `2a33c10`, an idle 32-vCPU machine, 25 s of load at 125,000 packets/s with 1 ms probes, one run each.

| Hosts | Connections | 100+ hosts (ms; p50 / p99) | Acknowledgement p99 | Cores: switches, hosts, control plane | Policy set-up | Violations |
| --- | --- | --- | --- | --- | --- | --- |
| 500 | 5M | 26 / 57 | 40 | 13.6, 6.5, 2.0 | 3 s | 0 |
| 1,000 | 10M | 45 / 121 | 18 | 15.7, 7.0, 2.3 | 5 s | 0 |
| 2,000 | 20M | 491 / 12,653 | 41 | 19.0, 7.4, 3.2 | 20 s | 14,974 of P1 and 309,487 of P2, all lost packets |

The first guess for the last row was writeback of the state files. A second run, on the shared machine, refuted it: dirty
memory stayed under 4 GB and at most 5 processes were blocked. The run queue held 1,200 to 2,800 processes. The 24 cores
managed about 270,000 context switches a second, or 90 us each, with a flat profile. Starved switches let their leases
lapse, and then stalled same-host connections as they must. That run lost 1,271 packets. `fleet-2000` therefore offers
less: 40,000 packets/s on long-lived connections, a 100 ms tick, and probes 5 ms apart.

**The lighter workload failed too** (`5e6ffbc`, idle machine, 60 s): 66 packets lost, and 34 / 452 ms (p50 / p99) for 100+
hosts. Forwarding took 1.3 ms at the median, but stalled for up to 3 s once. In all three runs the losses quoted in the report
began 18 to 23 s into the load, and in the one that was watched, memory grew by 3 GB just before. The cause was
the switches' [policy cache](policy-cache.md): the 720 hosts of the largest tenant get the same deltas, so they all compacted it at once.

## The probes disturb what they measure

On one machine, the probes of a wide edit wake every affected host and switch each millisecond, just when the edit needs
the same cores. The baseline at `5e6ffbc` on an idle machine, one run each, for 100+ hosts (ms; p50 / p99 / max):

| Probe interval | Last old verdict | First new verdict (an upper bound) | Acknowledgement p99 | Host cores |
| --- | --- | --- | --- | --- |
| 1 ms | 17.6 / 31.9 / 32.0 | 18.3 / 31.9 / 32.9 | 27.7 | 4.8 |
| 4 ms | 8.6 / 17.7 / 19.7 | 12.5 / 20.5 / 20.7 | 19.5 | 3.3 |

Even the upper bound with slow probes is below the figure with fast ones, so about a third of the one-machine headline is
the measurement itself. The default stays at 1 ms: the error is against the system, and the stated resolution is finer.

## Real machines

The first full run on 256 two-core machines lost 504,074 of 238M packets. All were between five pairs of machines, each
carrying one VM pair from the top of the Zipf distribution, at about 400 Mbit/s. The senders' switches forwarded them and no
switch or kernel counted a drop; that network carries a few hundred Mbit/s for each machine at this MTU.
`max_pair_packets_per_second` now limits a pair to 2,500 packets/s there, and leaves the pairs and the totals as they were.

The first clock estimate kept each host's sample with the shortest round trip, and assumed 100 ppm of drift: 7.4 ms of
error on 36 machines, some overloaded. The second pools the samples of a machine's hosts, keeps the best lower and upper
bounds separately, and assumes 50 ppm: 1.2 ms at the median and 3.2 ms at worst on 256 machines.

## The datapath benchmark with several workers

- Eight workers, their peers and the generator must fit on 32 cores, so each generator thread both sends and receives. Eight threads
  offered and checked 40 Mpps against themselves without loss.
- The storm's edit added a prefix that matched no port. Such edits had come to make no entry stale, so the suite measured nothing.
  The prefix now covers a port, and the suite asserts that revalidations happen.
- "New connections" had timed SYNs and SYN-ACKs in separate phases. The generator now answers each packet, and counts the final ACK.
- A search that started in overload and bisected, with unpinned generator threads, gave 3.8 Mpps for 8 workers at `cc34623`. The same
  commit carried 7 Mpps without loss, and 17.6 of 20 offered. The search now rises from below until two steps fail, and the threads are pinned.
  It then gave 17 to 20 Mpps, with no failed step below the peak. Both changes and several to the switch came together, so the cause is not known.
- The peak to 512 peers with a p99 under 1 ms was 0.25 Mpps in one run at `cc34623`, and 0.08 to 0.14 at `518c4ce`. The earlier search tried
  each step twice, which favours a limit on p99.
