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
| The switches dropped 253 packets of same-host opens as `holder_timeout`, on two machines whose network stalled for over 2 s. Three of the six other losses are these. | See [many-ports.md](many-ports.md). |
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
