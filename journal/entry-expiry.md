# When an entry's timeout may shorten

A closed TCP entry must go after 30 s: at 200,000 new connections a second, 3 hours would be 2 billion of them. But a late or stray
segment must not close a live one. Every [sweep of the simulator](simulator.md) found a new way in which one did, and each fix
was another special case. All had the same two roots. A received segment or a replica, either of which may be from an earlier
connection on the tuple, could set the expected sequence number. And an entry kept only 16 bits of each number.

In the last case (`collisions` 3092208 and 3262517 at `cff296c`), the previous connection's late FIN set the expected number, and
its late RST then matched.

| Option | Result |
| --- | --- |
| Ignore a FIN that is out of sequence | Not built. A FIN after a lost segment is out of sequence and need not be repeated, so its entry would stay for 5 days. |
| Check a RST only at its receiver, and tell the sender's switch | Not built. It costs a message for each close, with retries. |
| Keep the second number in the cold column | Not built. Every sent segment writes it, so it costs a cache miss. |
| **Only the local VM's segments supply the numbers, in all 32 bits** | Chosen. |

A switch sees its own VM's segments once and in order, so they are never stale. A received segment can advance the expected number only
if it starts exactly there. Any other FIN is kept as a claim, against which no RST is checked until the local VM acknowledges it. Data
beyond a gap, an unexpected SYN-ACK, crossing SYNs, a restore and a migration all make the number unknown, and then a RST gives 3 hours. So
a received RST closes an entry only if the VM itself would accept it, unless the VM dropped data that the switch delivered.

The 32 bits came from the remote binding, which is now a saturating distance as in the tunnel header. An entry's size is unchanged.

## Do closed connections still go?

Two Linux guests closed 100 connections in each of nine ways: either side first, an abort when idle or just after the connect, unread
data, a write after the peer's close, and a 300 kB transfer that ends normally or is aborted by either side. Of 1,800 entries:

| Code | Left after 44 s |
| --- | --- |
| before (one run) | 0 |
| the new design, first version (one run) | 1, after the sender aborted a transfer |
| with a lagging acknowledgement no longer moving the expected number back (three runs) | 0 |

This had no packet loss. An abort that follows a loss can still leave an entry for 3 hours.

## Replies that no entry saw

Four UDP seeds (`default` 3092846, `recovery` 3146473, `collisions` 3157040 and 3272658) had one cause. A switch restarted with its table but
without the port's policy, and dropped the responder's only reply, so the entry kept 60 s instead of 180 s. Earlier fixes had restarted the timeout, but had
not chosen it. A frame that is held or dropped before its verdict now updates its entries directly, which needs no policy.

Every timeout also has 2 s more, since a paused switch may deliver a packet that long after recording it. No seed showed that.

## Finding the rest

A run shows an early expiry only if its flow happens to fall silent, for minutes, in the wrong state. A profile with an idle period in
every run and 50% duplicates took 0.4 s for a seed, and found nothing in 2,000. A temporary check was far more sensitive. Every 150 ms it
compared each entry's remaining time with the oracle's minimum. It reads the product's timeouts, so it is not part of the oracle.

| Code | Seeds that failed the check |
| --- | --- |
| `cff296c` | 20 of 300; 17 of them kept the handshake's 120 s |
| the new design, in which a simultaneous open's SYN-ACKs also establish the entry | 2 of 10,000 |
| and crossing SYNs undo a close | 0 of 8,000 new ones, and 0 of 8,000 of `default` |

In the two seeds of the second row, SYNs crossed, no SYN-ACK was sent, and plain ACKs established the connection on a closed entry.

The check skips a previous host that is unaware of a migration. Its closed entry can expire although the tuple has been opened again at the new host,
which has its own copy. The oracle would report that, wrongly, but no seed has done so.
