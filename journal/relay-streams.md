# What a relay keeps for each switch, and how a switch changes relay

## Problem

A relay serves 400 switches, each holding about 40 of 6,000 scopes. Any of them may be slow, paused or restarting, and
the relay's memory must not depend on that. A switch must also resume at another relay without a snapshot.

## No queue per switch

The obvious design appends each delta to a queue for every switch that holds its scope. It needs a limit on the queue, a
path from an overflow to a snapshot, a second path to resume from the log, and a third for a changed set of scopes.

Calico's Typha (`typha/pkg/snapcache/cache.go`) avoids queues: updates are serialized once into a shared list, and each
client walks it at its own pace. We take that, and add what Typha does not need, since its clients all get everything:
the list is indexed by scope. A stream is then only an epoch and a list of scopes. Its next update is, for each scope,
the deltas after that epoch, or a snapshot if the switch lacks the scope or the deltas have left the log. Edits,
coalescing, resumption, a new tenant and a raised generation all go through that one function
(`SwitchStream::BuildUpdate`).

Typha gets consistent snapshots from a copy-on-write B-tree. We rejected that, because it would put a persistent
structure under the whole policy store. A cached snapshot is extended instead: each later delta of its scope is appended
to it, and it is dropped when it has grown by half. All cached snapshots are therefore always at the head, so a snapshot
of the whole policy can be built a slice at a time and still be atomic.

Deltas are stored as complete serialized `ControlMessage`s. Protocol Buffers merges concatenated messages, so an update
is a concatenation, with no hand-written wire format. The cost is that deltas of different scopes lose their relative
order inside one update, which is harmless because an update is atomic.

## Exporting one scope in slices

A slice was at first a set of whole scopes, so a large tenant stopped the relay for its whole export, and with it the leases
and every other tenant's edits. Exporting on another thread would need the persistent structure rejected above, or a lock that
stalls the tenant's own edits, and with them the log.

Every change assigns or deletes by key, so the export need not be of one epoch. It walks the scope by key, 64 KiB at a time, and
the scope's deltas are appended to the same message as they arrive. The last write to each key is then its current value.
The first slice is a `SNAPSHOT` and the others are `INCREMENTAL`, which released switches already apply in order.

The longest uninterrupted call, three runs on a busy machine:

| Scope | Size | In one piece | In slices |
| --- | --- | --- | --- |
| 10,000 ports, 20,000 rules, 50,000 addresses | 1.0 MB | 12, 17, 11 ms | 1.2, 1.6, 1.0 ms |
| the default quotas: 50,000, 200,000, 1,000,000 | 12 MB | 138, 130, 195 ms | 3.9, 5.2, 6.3 ms |

The stall was suspected of the 3.2 s that the fleet took to recover from a partition. It is two orders of magnitude too short for
that, and the partition lasted for fewer records than a relay's log holds, so its switches resumed by deltas.

## Reports on demand

An acknowledgement of every update would double the messages on the busiest links. Switches report their applied epoch
with each renewal, and at once only when asked: when a client waits for an epoch, or after 1 MiB of updates, which is the
flow control for a slow switch. Waiting for enforcement costs one more round trip for it.

## Make before break

The design has a switch change relay after 400 ms of silence. Four cases needed more than that.

- A relay that is cut off from the others is not silent: it answers with ever shorter leases. So the test is a *fresh*
  grant, one with 1.3 s left, which leaves time for two more attempts.
- When no relay has a root, closing one link to open the next would repeat a TLS handshake every 400 ms on every switch.
  The switch keeps its links and renews on all of them, and subscribes at the first that grants a fresh lease.
- A switch may be ahead of a relay. The first version granted it nothing until the relay's log included its position,
  for fear of an etcd emptied under the same cluster ID. The simulator showed that this was wrong: a relay pushes an
  epoch before it commits, and if that relay and the controller then fail, its switches are ahead of the surviving
  majority for as long as the outage lasts. They lost their leases. Now such a switch is granted leases at once, and the
  hashes are compared when the relay reaches its epoch, before any update is sent.
- Where roots take over 500 ms (one relay left, and a slow etcd), no grant is ever fresh. A switch then stayed subscribed
  to a silent relay while it collected leases, from the working one, for epochs that it would never be sent. It now also
  moves to a relay whose lease ends 400 ms later than its own relay's.

One attempt every 400 ms was too slow for five relays of which only one works: the simulator found lapsed leases once it
judged that case. The first alternative is still tried alone, since a single failure is the common case and each attempt
costs a handshake. After another 400 ms all are tried together.

Relays are ranked for each host by rendezvous hashing, which needs no coordination and moves only the failed relay's
switches. A switch on a fallback probes the relays above it every 2 to 6 s and moves by the same step. The spread is
binomial: about 400 +/- 18 of 2,000 switches on five relays. Counting switches on the relays and shedding the excess
would be more even, but it needs a protocol and can oscillate.

## A pause with a renewal in flight

A switch that was paused for 1 s after sending a renewal read a grant that was no longer fresh, and gave up its standby link to search
for a relay. A renewal that is 200 ms late now extends the relay's time by one interval, once for each fresh grant. Without that bound, a
switch that is always late would never leave a silent relay.
