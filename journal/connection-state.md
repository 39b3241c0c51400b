# Connection state that is never stale

This replaces the designs of [backups.md](backups.md), [orientation.md](orientation.md) and the import in
[state-file-location.md](state-file-location.md). [shared-segment.md](shared-segment.md) has the storage and the migration.

## Problem

Release 0.1.0 let any copy of an entry speak: an old state file, a mirror of unknown age, the other end's header. It chose
among them by sequence windows, admission epochs, wall clocks and timeouts. Each simulator sweep found a new way for that
choice to be wrong (last: 8 of 200,000 `recovery` seeds and 3 of 50,000 `collisions`), and 27 deterministic scenarios on real
processes broke P2 or P3. More cases would not have ended that, so the design changed: a copy may be missing, but is never
stale. [docs/architecture.md](../docs/architecture.md#connection-state) has the rules. This entry records the choices below
them. Unless a figure is given, an option was rejected by argument and not built.

## What a replica is

| Option | Result |
| --- | --- |
| An array indexed by the owner's slots, as before | A holder cannot look a key up, so a waiting packet waits for the whole table. A previous host's table needs another format than a replica. |
| **The same partition of entries for a table and a replica** | Chosen. A migration changes one word of the partition's header. A host that already holds a port's replica starts its table from it, so it never has two copies to merge. A replica's entry costs as much as a table's, about 98 bytes against 80. |

Pages of 8 KiB belong to one port and one address family. That removed the IPv6 column that IPv4 entries paid for, lets a
scan skip other ports, and lets memory be returned. Freeing only empty pages returns little: with 1% of the entries left at random, 62%
of the pages stay (computed). So the sweeper moves entries together. The index now grows by half instead of doubling, which
keeps an IPv6 entry under 128 bytes too.

## Knowing what a holder has

| Option | Result |
| --- | --- |
| Send everything again after each restart, then sweep | Three times the table on the wire at every restart. |
| A bit for each holder in each entry | Migrations in a row can list any number of holders. |
| **A version in each entry; the holder stores up to which version of which writer it is filled** | Chosen. A restart of five switches with 10,002 entries sends under 10 kB (a test asserts it). |

A single watermark would make every same-host open wait for a refill of the whole table. A stream therefore has two parts, the log
of changes since it opened and a scan of older entries, and an entry that a packet waits for moves from the scan to the log.

One round is outstanding for each stream. A sliding window would be faster over long round trips, but then a late answer to
a read could cross the push that deletes its entry. A round is up to 24 datagrams, about 950 IPv4 entries.

## Restoring one tuple first

The rules let a restoring port create nothing until every holder is read. With a large table that stops new connections for
seconds, and a flood of denied packets fills the queue, since each looks like a possible reply. But the argument is about one
tuple: once every holder has been fenced and has answered for a tuple, nothing more can be learnt about it. Lookups therefore
end the wait for their tuple, whether or not they find an entry.

## Who chooses holders

The switch does, and the controller only executes a compare-and-swap. A controller knows which hosts reach the relays, but not
which reach each other, and a holder that the owner cannot reach is useless. The cost is one request from each host at its first start.

With no other holder at all, "read all others" would let a restoring host abandon its only holder after 0.3 s. Two hosts that restart
one after the other would then lose their same-host connections, so at least one complete replica is required.

## Smaller choices

- **Verdicts survive a restart.** "Allowed at epoch N" is a fact about the log, and the table is never old. Before, a
  restarted switch forgot an adopted stamp and had to ask the other end.
- **A SYN's note is an entry of the table.** It gets the quota, the timeout and the index for nothing, and a handshake survives a restart.
- **No rate limit on packets without an entry.** They cost what any packet costs, and the old limit could drop allowed ones.
- **An address with several owners.** Resolving the destination anew for each packet would end a standby's connections when the
  first owner returns, which the rules allow before and after. An entry keeps its remote port while that port can receive.
- **The header has the whole network number.** The 24-bit VNI repeats after 16M resources. The entry's ID shares its bytes with a
  later fragment's L4 ports, which made the room.
- **Only a close is replicated, not each TCP state.** A restored entry gets the longer timeout instead.
- **Held packets from a VM stay in order on their tuple.** A held SYN-ACK that was released after a later handshake would reverse a live entry.

## Faults found while building it

- A repeated SYN-ACK deleted the note that identifies the other VM's SYN-ACK in a simultaneous open.
- Within one host, one VM's SYN-ACK can arrive before the other has sent its own. That end then changes from opener to responder, and has no entry
  while its holders delete the first one.
- A restore that waited for a silent holder filled none of the others meanwhile, so two more wipes could lose what it had read. And a
  switch that restarted while a change to its holders was uncommitted used no holder at all. The simulator reported them in 19 of
  about 550,000 seeds. A stalled restore now fills the others without marking them complete, and committed listings are used at once.
- A host that heard no holder delisted all of them as soon as one same-host open waited, so a partition of 0.7 s and a wipe of that one host
  lost its old connections. The audit found it. Never going below two holders would stop same-host opens in a cluster of two or three hosts
  with one dead. So one filled holder must remain, unless the relays do not hear the last ones either.
- Filling the replacement first made a reversal wait 1.6 to 2 s beside a neighbour's 2M entries. With two filled holders left, the failed one now goes at once.
- **P3, one seed in 900,000.** A lagging switch adopted an allow at epoch N, then got N and its undo in one update. The net change was empty, so
  `last_change` stayed, and the allow lived on. Verdicts that survive a restart with an older policy cache had the same hole. Counting every merged update
  as a change would have tied correctness to how narrowly the store invalidates. Instead `last_change` now extends only verdicts that this process computed.
  The fast path no longer adopts stamps, which would otherwise cause a revalidation for each.

## Cost

`pipeline_bench` on a busy machine, 0.1.0 against this design: established packets 18.2 and 17.4 Mpps at 50,000 connections, 15.7 and 16.3 at 250,000.
Whole handshakes fell from 0.83 to 0.52 million a second, with three replicas instead of two. A quarter of the time was the holders' cache and TLB misses in their index.
Prefetching each message's records moved those samples but did not change the ratio.

## Packets that a restart delays

The audit found two losses after a switch was killed while its sockets kept queueing.

| Loss | Cause | Change |
| --- | --- | --- |
| 26 SYNs on tuples that still had an entry | They awaited the first lease for only 250 ms, because the connection's segments queued behind them. | Segments without the SYN flag overtake such a SYN, which changes no entry. It now waits the full 2 s. |
| 14 packets for a switch that was also cut off | Their stamps were older than its first peer lease. | It asks the sender for a newer verdict. Storing the answer in the entry left 6 packets of simultaneous opens, which need an orientation that no local entry has, so answers are now kept beside the held packets. |

At first, segments stopped overtaking once a SYN-ACK had queued behind the SYN. That failed 10 seeds of the next sweep (`f130fcc`), in which a stray SYN-ACK stalled
the connection. The restriction was needless: a held SYN-ACK has changed no entry, so for the segments that pass it, it is as if lost.

That sweep's last failure, `default` 6263263, was older. In a simultaneous open, a denied SYN-ACK cleared its VM's own SYN without marking the received one. Once allowed
again, both ends became responders and dropped each other's SYN-ACKs.
