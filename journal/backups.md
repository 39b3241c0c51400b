# Backups of the connection table

## Problem

A connection must survive the wipe of any two switches from 100 ms after it opens, idle and same-host ones included. A wiped
switch must be whole again in 250 ms, and the copy count must come back after a loss. In a fleet of 2,000, a switch has about
1,000 peers, so anything per peer is expensive.

## Options

These were compared by counting, not by building them.

| Design | Extra copies of a connection | Restore | Objection |
| --- | --- | --- | --- |
| The initiator backs up once | 1 (2 if same-host) | ask every peer | a wiped responder's idle entries come back only if 1,000 peers scan for them |
| Each end backs up once, avoiding the other end | 2 | ask two holders | when owner and holder are wiped together, again only the peers can restore the count |
| **Each switch mirrors its whole table twice** | 4 | ask two holders | memory: 80 bytes a copy, 6.4 GB for 20M connections, 3.2 MB a switch |

The last one has no per-connection placement, and any two wipes leave a complete copy of every table. I chose it for that.

## How it works

- **A mirror is an array indexed by the owner's slot number.** The holder needs no hash table and no scan at start. Each cell
  keeps the sequence number that wrote it, so reordering is harmless.
- **The stream sends state.** A changed slot is queued once and encoded when it is sent, and a lost message queues its slots
  again. Memory is bounded by the table. New entries leave within 35 ms, which allows two retransmissions in 100 ms. Deletions
  wait for the next message.
- **Mirrors are in the holder's state file.** With mirrors in memory, killing 200 of 2,000 switches and wiping 100 of those
  would lose the same-host connections of one host on average (100 × 0.1²). In the file it is 0.25 (100 × 0.05²). That is
  not zero: three copies cannot cover every such event.
- **Rendezvous hashing, on other machines.** A wiped switch finds its holders from the host list alone. With 400 hosts, none
  holds more than 10 mirrors.
- **Restore is 32 stop-and-wait cursors per mirror,** and the two mirrors are read from opposite ends. In virtual time with a
  2.4 ms round trip, 50,000 entries are back within 100 ms.
- **Migration is the same fetch,** from the previous host's live table, filtered by port. The starting design had the old host
  push. That cannot work: when its last port of a tenant leaves, the old host loses the tenant in the same update and never
  learns the destination. So a port lists its previous hosts, and the new host pulls.

## A third mirror in large fleets

The fleet's target wipes 100 of 2,000 switches at once and allows no lost connection. With two mirrors, 0.25 hosts lose their same-host connections on average, so
one such event in five misses the target; the runs that passed were lucky. By counting, not by building each:

| Option | Events that lose a connection | Objection |
| --- | --- | --- |
| two mirrors | 22% | |
| fixed groups of three that mirror each other | 8% | one new host regroups others, and a loss takes three hosts |
| a third mirror of same-host entries only | 1.2% | a partial mirror cannot date the others or end a restore |
| **a third whole mirror from 100 hosts on** | 1.2% | half as much again of backup traffic (it was 4 to 5% of the tunnel's) and mirror memory |

Below 100 hosts, wiping 5% is as safe with two. The ranking is unchanged, so an older switch finds the same holders.

## Wrong guesses

- **"Fetching at every start is cheap, and a file cannot prove that it is current."** On 256 switches across real machines, with
  one restart a second, some packets were delayed by 1.0 to 1.4 s after most restarts: entry-less packets waited for the fetch.
  The file now records its last writer, that writer's count of pushes, and a sum of its entries' checksums. If the sum matches
  and no mirror is further on, nothing is fetched, and the wait is one round trip.
- **"Each owner reports its own missing copies."** An owner does not know that its holder was wiped until the next heartbeat, so
  every switch reported healthy while copies were missing, and a test that wipes pair after pair lost a connection. A switch that
  starts without mirrors now reports a missing backup for one heartbeat.
- **"A stale copy is harmless, since its entries are judged again."** See [orientation.md](orientation.md).
