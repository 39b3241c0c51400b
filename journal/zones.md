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
| `restore-many-ports`: the longest stall, s | 0.46, 0.52, 0.48 | **failed** with 11.2, 7.6 and 17.3: [a regression](replication-congestion.md#the-first-version-lost-data) |
