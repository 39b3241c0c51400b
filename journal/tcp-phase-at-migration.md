# A migration carries each connection's TCP phase

## Problem

A connection is pushed to its holders when it opens and when it has closed. A restored entry therefore lacked the end of its handshake, a first FIN and a stray RST, and got 5 days.
That kept quota and SNAT ports after every planned migration.

## Options

| Option | Outcome |
| --- | --- |
| Push every transition | Not built. Up to four records for a connection instead of two, on the path that limits the rate of new connections. |
| Let the sweeper push the entries that linger in a phase | Not built. It misses those of the last seconds, and a lost push leaves a holder with a phase that is shorter-lived than the connection. |
| **Only read answers have the phase** | Chosen. The previous host keeps its table as a replica, and the restore reads it anyway. No further message is sent. |

## Why an outdated phase ends no connection

- Pushes have no phase, and overwrite it. So only a former table reports one.
- A switch whose table is younger than the binding ignores it: the table that it has lost may have seen later segments.
- It applies only to an entry that has seen no segment since it was copied. For any other, a FIN is taken only if its number equals the local VM's.
- A FIN is restored as unacknowledged, so it closes nothing until the local VM's numbers match it in all 32 bits.
- After two migrations, every other phase overrides an unfinished handshake.
- Such a handshake only selects the timeout and the listed state. For everything else the entry is established, as before.

## Cost

`ForwardEstablished/50000/24`, in three alternating runs on one core, beside the commit before this change:

| Code | Packets a second |
| --- | --- |
| before | 7.37M, 7.35M, 7.26M |
| after | 7.31M, 7.35M, 7.33M |

## What remains

After a wipe, a change of `udp_address` or a migration from a dead host, the phase is unknown, and the entry has the longer timeout.
