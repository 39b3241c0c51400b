# Surviving the loss of a zone

With 150 switches, a third of them killed and holders ranked only by machine, 12 of 50 evacuated VMs opened no connection for up to 10 minutes, and 7 of 20
survivors that were then wiped stalled. One host in 27 had all of its holders in its own third, so a wipe of that third ended its connections and let denied UDP flows pass.

## Which holders

| Option | Result |
| --- | --- |
| Every holder outside the host's zone | Not built. With three zones one has two of the holders, and its loss leaves a survivor one replica. |
| A ranking that alternates among the zones | The prototype. The next candidate after a dead holder is in another zone, so one failure ends the spread. |
| **Choose greedily among the candidates that answer: by zone, then rack, then machine** | Chosen. A dead holder is replaced within its zone. |

There are 24 candidates instead of 8, of which seven are dead for 0.26% of the survivors of a third.
Changes are pushed after 90 ms instead of 100, because a connection of 100 ms must have left its host.

A holder that is silent for 3 to 6 s is replaced, but leaves only once three others are filled. A side of a partition therefore gives up only copies that it has replaced.
The spread of the timeout, the [window](many-ports.md) and the controller's batches bound the rate. An idle host probes with one port every 2 s.

With 2 ms between zones, a same-host TCP handshake took 3.7 ms instead of 0.4, and a datagram with its reply 4.3 ms instead of 0.3 (medians, one run on a busy machine).
Each end waits for two holders, of which only one is in its zone. Opens between hosts wait for none.

## Evacuation without labels

A port whose host and two or three holders are dead cannot read two complete replicas. The silent switches may only be partitioned, and may have the only copy of an entry.

| Option | Result |
| --- | --- |
| Delist them after seconds | Rejected: it gives up that copy. |
| Open connections meanwhile, and merge later | Unsafe: after another wipe, an outdated entry is restored (`skip_restore`, `admit_on_peer` in the model). |
| **The operator declares a reboot** | Built. The port starts as if it were new. |
| **Deferral:** the log marks a listing, so that only the table that asked may use its TCP entries | Built. The slowest of 50 evacuated VMs opened a connection after 2.0 to 2.3 s, of which 1.8 s is the previous host's lease. |

Under a deferral, handshakes do not wait for that holder, and the table's entries and tombstones override its replica when it returns. A second wipe or migration before
then voids its TCP entries. UDP must still wait, because a first datagram cannot be told from a reply (`defer_udp`). So must a handshake with one of several owners of an address,
because a deferred holder may store another pin. The model of pins has no deferrals, so that part is checked only by the simulator.

Two further ideas for those waits were argued, and not built:

- A datagram could pass without an entry if the rules allow both orientations. That needs a new kind of packet, and does not help a client that may only open flows, as for DNS.
  Asking the peer does not help either: a denied flow's entry may have expired there, while this VM's dropped replies keep its own.
- A handshake that an owner opens is safe, because the VM's SYN-ACK names its noted SYN. The VM's own SYN is not: it may have waited since before the previous host delivered another owner's SYN-ACK.

The model passed 150,000 seeds that have deferrals and reboots, and catches six broken variants. Three of those were not caught in 15 s each until a whole evacuation became one action.

The model also refuted an unconditional reboot. If the VM boots, and within one lease migrates back to a cut-off previous host, that host's old table disagrees with the new one.
The model now assumes that no VM does so, and that the VM starts after the edit is committed and applied; `--wait` ensures the latter.

## The simulator

The profile `zones` kills, wipes and partitions zones, and evacuates a host whose holders are silent or wiped. Eight of its first twelve seeds defer a holder.
Deferrals changed the other profiles' seeds too, and three of 2,000 then failed:

- The switch dropped a SYN-ACK of a simultaneous open with one of several owners, because the pin had the other SYN's number. Fixed.
- The oracle counted a port that was never bound as an owner.
- The oracle forgot a held packet after 2 s, although it may now wait for 10 s.

Six mutants each break a rule of deferral, and a scripted run catches each. The random profile missed two of three mutants in 100 seeds: holders that ignore zones, and a deferred
copy that overrides a tombstone. The latter needs an outage that outlasts a closed connection's 30 s.

## Two wrong measurements

Partitioned hosts seemed to admit connections 2.4 s after the cut. etcd does not bind its peer connections, so the benchmark's filter had left the zone's member in its cluster.
The zone's controller kept writing for 0.7 s, and its relay's leases were valid. That also explained why edits stopped for 650 to 760 ms. The benchmark now pauses that member.

The pause came only after `nft` had exited, so the filter now also drops what the member sends from its peer port. That did not change the gap measurably: six partitions
of 12 hosts on four cores stopped edits for 209 to 293 ms before, and 223 to 281 ms after. The logs showed that a takeover began about 115 ms after etcd's election.
A standby's read had gone to the lost member and was repeated after 50 ms, and the last head that it returned restarted the 160 ms. A head now counts from the read's start.
Twelve partitions then took 219 to 255 ms, and the takeover began 55 to 76 ms after the election.

Redundancy seemed to take 33 s after survivors were wiped. The gauge also counted their replicas of the dead hosts' ports, which stay incomplete while a dead holder of
those ports is unread. The benchmark now reads `switch_missing_holders`. It also dated every brief gap back to the last fault.
It now reports 6.1 s in three runs of three, on 32 cores. Both partition workloads passed three times there too, and edits resumed after 211 to 245 ms.

## Results on 32 cores

| Figure | Before congestion control | At 1db331f4, six workloads at once |
| --- | --- | --- |
| the slowest evacuated VM's open with labels, s | 2.02, 2.03, 2.01 | 2.02, 2.02, 2.00 |
| the same without | 2.23, 2.28, 2.04 | 2.06, 1.99, 2.01 |
| edits resume after a partition, ms | 245, 222, 211 | 268, 240, 229 |
| the same, one way | 231, 225, 213 | 253, 254, 233 |
| the same after a wipe | under 300 | 94, 107, 172 |
| redundancy returns after further wipes, with labels, s | 6.1, 6.1, 6.1 | 6.1, 6.5, 6.5 |
| the same without | | 6.7, 6.5, 6.5 |
| `restore-many-ports`: the longest stall, s | 0.46, 0.52, 0.48 | **failed** with 11.2, 7.6 and 17.3: see below |

## Misses beside other workloads

At 9b6890b4, seven workloads ran at once, among them one with 50,000 VMs on six hosts and 1,100 edits/s. They kept 24 of 32 cores busy on average. In the first of the three rounds, the virtual CPUs also waited 51 s for the hypervisor.

| Workload | Passed | Misses |
| --- | --- | --- |
| `zone-partition` | 2 of 3 | edits stopped for just over 300 ms in the first round |
| `slow-machine` | 2 of 3 | 8 lapses and 4 `lease_expired` drops in the first round |
| `restore-many-ports` | 0 of 3 | 14,000 to 23,000 packets lost, with stalls of 9 to 11 s and up to 15 placement epochs a second |
| 50,000 VMs | 0 of 3 | 663, 385 and 4 packets lost without a fault, with stalls of 5 to 10 s |
| the other six | 3 of 3 | |

I had blamed the earlier failures of `restore-many-ports` on the congestion window. That was a wrong guess, or at most a part of the cause: they remained after restores were exempted.
These runs were on cores of the shared machine, with the two versions in turn:

| Run | Before congestion control | 0.4.0 |
| --- | --- | --- |
| `restore-many-ports`, five workers in each switch, four cores | 3 of 3, with stalls of 2.6, 3.4 and 3.7 s | 3 of 3, with 2.1, 3.1 and 2.5 s |
| the same on two cores | neither of two runs ended within 150 s; the one that I read had not opened its connections | 0 of 2: over 200,000 packets lost |
| 50,000 VMs, one worker, four cores | not run | 3 of 3, with stalls of 430, 142 and 119 ms |

So a lack of CPU causes such failures, with or without congestion control. That it caused those on 32 cores is an inference: no profile was taken, and the older version did not run there beside the others.
Placement epochs appear only in failed runs, which suggests that late holders are replaced, and that their fills add to the load.
