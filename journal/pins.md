# Pins: record a shared address's receiver

**Problem.** Several ports may own one address. A switch inferred which of them had a 5-tuple: it asked the owners' switches, kept hints, compared
sequence distances and, failing that, sent copies to up to 16 owners. That caused 27 of the bug records and 8 known issues. Two could not be fixed within it.
After a wipe, a paused owner and a dead one look alike, so a timeout chose the receiver and replies could stay with the wrong VM. And every new UDP flow cost
a message to each owning switch, while a `0.0.0.0/0` pair makes a port an owner of every address.

**Decision.** A **pin** records the remote port of one port's 5-tuple, and is replicated before it is used. Everything unpinned goes to the active owner,
which [claims](address-claims.md) select. `docs/connections.md` has the rules.

## Options

| Option | Result |
| --- | --- |
| More cases in the inference. | Rejected: each of the last fixes had a twin, and no fix removes the timeout. |
| One entry for a tuple, whatever its remote port. | Not built. Replacing a blocked flow's entry would let it reopen in reverse, against P3. |
| Pin every flow at its first packet in either direction. | Fails in the model (`pin_outgoing_flow`, `pin_responses`): a UDP client follows a dead master for as long as it sends. |
| A pin in a row of its own. | Not built. It would double the rows and records of every ordinary connection. |
| A flag of one of the tuple's entries, which stays as a tombstone without its connection. | **Chosen.** An ordinary connection costs no further row or record. |

## The model

`tests/model/pins` came first. The design passes 6,000,000 seeds, and each of 21 broken variants fails. Most fail within 2,000 seeds. `keep_own_syn_notes` takes
205,303, and `two_acknowledgements` 920,396: two acknowledgements miss the read quorum only when a migration lists four holders. The first draft also had a livelock,
`concurrent_changes`, in which two owners' datagrams undid each other's pin. So changes are serial, and each takes a round trip.

Waiting for holders at every open would add a round trip to every connection. So a sole owner's pin waits only for holders that were sent another port's. That exception is the
only cause of the limits in `docs/guarantees.md`: without it, 6,000,000 seeds reach none. With it, under the model's very frequent faults:

| Limit | Seeds |
| --- | --- |
| A SYN-ACK without a note reaches the sole owner | 85,999 |
| The owners change after a packet passed during a restore | 8,692 |
| A lost pin, and then the owners change or another sends first | 4,482 |
| A repeated SYN reaches a new owner, mostly after a deletion | 985 |
| A wipe interrupts a restore | 516 |

## Where the switch goes beyond the first design

- During a restore, an unpinned packet awaits all holders only if another port can receive the address. Otherwise one silent holder would stall every established UDP client.
- A SYN that repeats the pinned handshake goes to the active owner once the pinned port is deleted.
- Another owner's challenge ACK and its RST pass if the pinned connection is closed or its port cannot receive. Otherwise a stale socket would refuse the tuple for ever.
  Beside a live connection they are dropped, which 0.3.0 did not do: a SYN from another owner then times out.
- RSTs, ICMP errors and segments that only a note admits pin nothing.
- Only a packet that would change a pin waits for the current one's replication. One that follows it does not.
- A pin without a connection counts as a tombstone. At the quota it is evicted, since `delete-connections` must make room.
- If an address has no active owner, an unpinned packet uses the tuple's entry, which may have adopted a newer stamp.

## The upgrade

Format 3 marks an entry that another owner has superseded, so every other TCP entry, and every responder's, becomes pinned. Rows keep their slots, and are converted in place.
A kill during the conversion counts as a wipe. A connection of which 0.3.0 had only a hint has nothing to convert, so
[the switch asks its owners](bugs/upgrade-sends-replies-to-wrong-owner.md#again-from-030).

A tester (a model) found that deleted connections returned in a mixed fleet. A holder served a pin without a connection as a deleted record, and 0.3.0 restores
every record that it reads as a connection. Such pins are now served only at cluster version 4. `test_the_previous_release_restores_no_deleted_connection_from_its_pin` covers it.

## The oracle

`RouteChecker` derives the set of values that each pin may have from the VMs' packets and the clients' edits, and never reads a pin. It judges every delivery; the former check
covered only required packets with two candidates. Its first version let any empty segment reach any port that had ever sent a SYN on the tuple, and excused every restoring end
with a shared peer address. A second reader (a model) found both, and they were narrowed.

One older excuse remains: one end's entry may carry a retransmitted SYN-ACK, so that an open leaves no entry at the other. That is documented behaviour.

All 6 mutants of the pin rules are caught, each within 200 seeds.

## Seeds from 900,000,000

The first 12,500 had 11 failures, although the fixed seeds of `make test` passed.

| Seeds | Cause | Fix |
| --- | --- | --- |
| `workers` 900000855 | The product: after an unpinning, the fast path took the opener's datagrams without pinning it again, so a claim moved its replies. | An unpinned responder's entry stays on the slow path. `OpenerPinsItsFlowAgainAfterAnUnpinning`. |
| 3 of `collisions`; by their traces' form, 2 of `workers` | The product: in a simultaneous open with a pinned owner, its SYN-ACK was compared with the earlier handshake, and dropped. | It passes if it repeats a crossed SYN. `SimultaneousOpenWithThePinnedOwnerPassesBothSynAcks`. |
| `recovery` 900000337, `workers` 900001223 | The oracle counted a port that was never bound as an owner. | It no longer does. |
| `collisions` 900001153 | The oracle did not know that a packet may wait beyond 2 s for slow holders. | It does. |
| `workers` 900000129 | The oracle required a RST that waited, behind its VM's SYN-ACK, for a restarted switch's first lease. | Such a packet needs a relay, as one behind an open does. |
| `workers` 900000889 | The oracle required a datagram that waited for the removal of a deleted sole owner's pin. My first guess, that the removal did not count as unreplicated, left the seed failing. | A removal may wait at any address. |

`default` 1519 then failed in `make test`. A datagram pinned the tombstone of an entry that had just expired, and waited for the holders. Each replay found that pin expired, removed it and set it again,
for 10 s. The first reading of the trace blamed a cut link, but the lost messages were 1% of that endless exchange. Pinning now restarts the tombstone's timeout, and only the sweeper evicts a pin in use.
`DatagramPinsTheTombstoneOfAnEntryThatHasJustExpired` covers it.

## Room for translations and counters

A row keeps its 85 bytes, because format 3 is converted in place. An external connection has no remote host: its assignment is the remote port, and its public port is in the peer's field.
Packet and byte counters do not fit the cache line. A page of entries gets a page of counters when the first of its connections needs them, so a port that logs no flows pays nothing, and one that does pays
85 more bytes and one more cache line for each connection. They survive a restart and a compaction. They are not replicated, because every packet would then change a record.
