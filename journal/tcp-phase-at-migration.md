# A migration carries each connection's first FIN

## Problem

A connection is pushed to its holders when it opens and when it has closed. A restored entry therefore lacked the end of its handshake, a first FIN and a stray RST, and got 5 days.
That kept quota and SNAT ports after every planned migration.

## Options

| Option | Outcome |
| --- | --- |
| Push every transition | Not built. Up to four records for a connection instead of two, on the path that limits the rate of new connections. |
| Let the sweeper push the entries that linger in a phase | Not built. It misses those of the last seconds, and a lost push leaves a holder with a phase that is shorter-lived than the connection. |
| **Only read answers have the phase** | Chosen. The previous host keeps its table as a replica, and the restore reads it anyway. No further message is sent. |

## What limits an outdated phase

- Pushes have no phase, and overwrite it. So only a former table reports one.
- A switch whose table is younger than the binding ignores it: the table that it has lost may have seen later segments.
- It applies only to an entry that has seen no segment since it was copied. For any other, a FIN is taken only if its number equals the local VM's.
- A FIN is restored as unacknowledged, so it closes nothing until the local VM's numbers match it in all 32 bits.
- One FIN alone does not shorten the timeout.

## What was undone

At first, answers also reported an unfinished handshake (120 s) and an unconfirmed close (3 hours). We assumed that the last host would override an earlier one's.
It [cannot if it is dead or wiped](bugs/stale-opening-phase-ends-connection.md), and listings do not show which former host was the last. So neither is reported now.
Their code has been removed, and their numbers on the wire are reserved.

Not built: keep those phases only on a host that applies the new binding while it holds a lease. That host would also have to clear them at the next binding,
and it could apply two bindings at once unless every second migration waits for the leases. Recording the previous binding in the placement needs neither, but changes a format.
No format changes if the previous host compares the new binding's `prepared_epoch` with the last placement that it had as the host.

Knowing the previous host is not enough, though. Reading the first attempt showed two more ways in which it could give an established connection 120 s:

- During a restore, a segment passes by its sender's confirmed entry, and leaves no trace at the receiver. If that is the handshake's last ACK, the previous host's answer is outdated when it arrives.
- A host keeps a restored phase that no segment has followed. If the port leaves while that host is dead, completes the handshake elsewhere and returns, nothing clears the phase, because `Tracker::Revalidate` exempts such entries.

A fix needs a record of the first kind of segment that survives a restart or disables the phase, and the binding of each phase, for which an entry has no room.

## Cost

`ForwardEstablished/50000/24`, in three alternating runs on one core, beside the commit before this change:

| Code | Packets a second |
| --- | --- |
| before | 7.37M, 7.35M, 7.26M |
| after | 7.31M, 7.35M, 7.33M |

## What remains

After a wipe, a change of `udp_address` or a migration from a dead host, the phase is unknown, and the entry has the longer timeout. So has an unfinished handshake or an unconfirmed close after any migration.

A FIN can still be outdated, if it was stray or its 5-tuple was reused on a second host that is then lost. If the local VM's numbers do not go beyond it, a real FIN in the other direction
gives the half-closed connection 3 hours instead of 5 days. This is from reading the code, and has no test. FINs are still reported, because without them [a planned migration exhausts SNAT ports](bugs/user-migration-forgets-fin-and-holds-snat-port.md).
