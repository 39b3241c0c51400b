# External connections on the VM's host

## The problem

A connection with the outside has one switch, so no second entry can replace a lost one. It must still keep its orientation and its public port through wipes and migrations.

## An assignment is the remote port

| Option | Result |
| --- | --- |
| A table of translations beside the entries | Rejected. It would need its own replication, restore, migration and expiry, in step with the entry's. |
| The assignment's number is the entry's remote port | Chosen. A bit of the number marks it, and the SNAT port takes a field that only two switches need. |

Verdicts, revalidation, replicas, `connections` and dry runs then work unchanged. So do pins: they keep a connection outside when a route for its address appears, and inside when one disappears.
Other packets pay nothing, because the outbound fast path tries the external one only after its own has failed.

## Holders know first

Between two switches, either entry can serve a connection, so replication is asynchronous. Here nothing but a SYN passes until two holders have the entry. That costs a round trip
for each open. Each handshake on a tuple waits again, so a restored entry that was closed cannot be an open connection's, and holds its SNAT port for 30 s instead of 3 hours.

## Finding a SNAT entry

An inbound packet has the public port, and the table is keyed by the private one. A second key in the table would double the entries and have to be crash-consistent with the first.
The index is private to the process instead. It is rebuilt from the table, and each hit is checked against the entry, so a stale item does no harm.

## When the bytes are translated

Inbound, the tuple is translated before the lookup and the bytes only at delivery. A packet that is held or redirected to a port's new host is then still as the gateway sent it.
Outbound, a TCP burst is translated once, in place, before it is segmented. Only outbound packets lose a hop; inbound, the gateway's kernel has taken one.

## Choosing a gateway

A timeout would exclude every gateway when the host itself is paused or its link is slow. So liveness is relative: a gateway is live if it has answered nearly as late a ping as any other.
External entries do not age while none answers, because their peers cannot refresh them.

## Forged sources

A SYN creates only a note, and the SYN-ACK an entry that is not established until a segment acknowledges its number. Until then it may be evicted, and the VM's challenge ACKs do not establish it.

## Cost

`pipeline_bench` on one core of a busy machine, without system calls, for 50,000 connections and 64-byte packets. Each figure is the best of four runs, or of three for opens.

| Path | Million packets a second | Thousand opens a second |
| --- | --- | --- |
| within a network | 8.7 | 650 |
| routed | 8.7 | |
| floating IP | 6.0 | |
| SNAT | 3.4 | 173 |

A packet with the outside looks up its assignment in the policy's tree, twice if it is inbound. An inbound SNAT packet also misses the cache in the index and in the table, because neither lookup is prefetched.

## SNAT opens with sockets

`bench/gateways.py --suite opens`: whole handshakes from 49 VMs on one host, through three gateways, on 32 idle vCPUs. The time is from the SYN until the outside has the ACK.

| Workers | Offered a second | Lost, % | p99, ms | The host's CPU time for an open, µs |
| --- | --- | --- | --- | --- |
| 1, while each delivery woke a thread of the load (05e66285) | 50,000 | 27, 20, 20 | 455, 263, 310 | 27, 25, 25 |
| 1 (eb7988e5) | 50,000 | 0, 8, 12 | 157, 166, 242 | 21, 22, 23 |
| 1 | 100,000 for 1 s | 7, 7, 65 | 963, 896, 634 | 20, 20, 30 |
| 4 | 50,000 | 0, 0, 0 | 19, 17, 18 | 100, 99, 100, with polling |
| 4 | 100,000 for 1 s | 0, 0, 0 | 609, 447, 773 | 75, 66, 83 |

So one worker opens 44,000 to 49,000 connections a second, and four open about 60,000 to 75,000. One saturated worker spends 36% in the kernel. The rest is flat: the largest items are `Table::FindAll` (4%)
and the index of SNAT ports (3%), both cache misses. All three packets take the slow path, and one of them is held for its holders and judged again.

Several workers gain little. In a profile of three workers on three shared cores, the waits for shards' locks and the polling lead, and each function of the slow path takes about eight times as long for an open as with one worker.
While the holders' answers queue, each pass of the hold queue judges every waiting packet again. A counter showed under two replays for each open with one worker, three to four with two, and 11 to 13 with three.

| The pause between passes, three workers on three shared cores | Replays for an open | CPU time for it, µs |
| --- | --- | --- |
| 2 µs for each packet that is held again, as today | 12, 13 | 83, 101 |
| 32 times that | 4.5, 7.1 | 76, 70 |

With one worker a longer pause changed nothing, which first made me discard this cause. It is not kept: it gains only in an overload, and a port with 10,000 held packets would wait 0.6 s longer for the end of its restore.
The right design replays only the packets whose entry a holder has just acknowledged. That needs an index from versions to held flows, and is not built.

## Open

- The simulator's external connections never close, and it has no fragments, ICMP, virtual IPs or restores for them. Only unit and end-to-end tests cover those.
- Two VMs behind one SNAT address can use the same IPv4 ID for one destination, which then may mix their fragments. The checksum catches nearly all of that.
