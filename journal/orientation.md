# Who opened the connection

## Problem

The verdict depends on the orientation, and a mid-stream packet does not show it. Copies of an entry live at both ends, in
state files and in backups, and a tuple can be reused in the opposite direction. If an old orientation wins, a denied
connection flows, or an allowed one is blocked.

The starting rule orders two entries by `birth`, the opener's wall clock: a guess loses to a non-guess, the earlier of two
guesses wins, and otherwise the later wins. The simulator reuses TCP tuples in reverse 4.5 s after they fall silent, steps
wall clocks by up to an hour, and brings back old files. Its first 3,000 seeds had 14 P3 violations, and each one that I
traced was about orientation. The rule itself survived. What changed is that wall clocks now decide only when nothing else can.

## Counterexamples

| What happened | Fix |
| --- | --- |
| A reversing SYN is only noted, so that a stray one disturbs nothing. The responder restarted or migrated and lost the note. Its SYN-ACK passed under the old entry, and the new connection lived in the old orientation for good. | A SYN-ACK shows its own orientation and never passes against it. |
| With that fix alone, the SYN-ACK was dropped until the SYN was sent again. | Both ends note the SYN. A SYN-ACK that contradicts its sender's entry goes unverified, and the other end's answer replaces the entry. |
| That answer lost to the old entry, because the opener's clock had stepped back. | Births are a logical clock where a handshake shows the order: each end raises the new birth above its old entry's. |
| After a wipe and a backward step, a handshake completed, and then a record fetched late replaced it with the old orientation. | A record predates the port's binding in this process, so a handshake seen since then wins, and its birth is raised. |
| The opposite case, found while fixing that one: a stray SYN during a restore had the later birth, and would have displaced the live connection's record. | The record is installed and the SYN becomes a note, as if the record had come first. |
| An old state file, or an old mirror on another host, brought back an expired UDP entry. A new flow on the tuple passed as its reply. | Downtime does not count toward timeouts, but time that the host spent running does. A history clock, which continues across wipes, dates every copy, and older copies are aged by the difference. |
| The age was kept in memory. A second restart one second later lost it. | Ageing writes to the entries at once. |
| The stale mirror answered first. | The first mirror waits up to 50 ms for a second, and restored entries are aged if a later copy still turns up. |
| A stale mirror held a TCP entry, which takes 5 days to age out, with a later birth than the current one. | Between dated mirrors the later one wins, whatever the births, and an older mirror replaces nothing. |
| A switch was wiped while its holders were unreachable, so its history clock began at 0. It reversed a tuple and restarted. The mirror from before the wipe then looked later than the file, and replaced the new entry. | A mirror replaces a file's entry only if its birth is not earlier. |
| A port returned to a host that still had its entries from the earlier stay, and same-host leftovers confirmed each other. | While such a port migrates in, its packets wait for the fetch, or 50 ms if the previous host is silent. |
| A port moved twice at once. The last host waited only for the second, which had nothing yet, and opened a guess. | It waits for every previous host. |
| A UDP flow opened on a recently started switch whose clock was ahead. The other end was wiped 12 ms later and guessed too, and its guess had the earlier birth. | The receiver confirms a guess at once, so two guesses meet only if that answer is lost. It costs one message per UDP flow in a port's first 180 s. |

One more came from the black-box audit: a host that was cut off during a migration went on sending for the departed port,
and up-to-date peers delivered, since the connection was still allowed. A packet from any host but the port's current one
now passes the delivery gate at the epoch of its own stamp. That keeps packets in flight during a migration, and ends the
old binding within 2 s. The audit then moved a port back to a cut-off host, which redirected its packets to the cut-off host it had just
left. A host now redirects only packets stamped before it saw the port leave.

## Tried and dropped

- Waiting the full 50 ms for every backup source before fetching. A test with two dead holders caught the delay. Two mirrors
  are enough to date each other.
- Holding a returning port's packets for the whole second. Established connections whose other end had a good entry stalled
  whenever the previous host was down.

## The second design: TCP by sequence numbers

After all of the above, 40 of 200,000 seeds still failed here, and each fix had been one more rule about which copy is the
later. That question has no answer. An old file with its backups out of reach is, bit for bit, a plain restart with its backups out of
reach, and P2 requires passing the second. Only the packets differ. So a TCP entry now keeps the connection's position in both
sequence spaces, and a copy speaks only for segments near it. A scenario profile that concentrates on these faults made them
common enough to work with ([simulator.md](simulator.md)); its shares are not exactly comparable, since it was tightened in between.

| Design | Recovery seeds that fail |
| --- | --- |
| births and dates, as above | about 5% |
| one entry for each orientation; copies that disagree merge into an entry that passes any segment | 41 of 2,000 |
| one entry for each connection, up to 16 on a tuple; nothing is merged unless the positions agree | 7 of 2,000 |

The middle design was my wrong guess. I expected two candidates to be enough, and treated doubt as "pass anything" to protect P2.
With three or four generations on a tuple nearly every entry became doubtful, and a stale one then took the segments. Keeping
all candidates needs no order at all. It also removed the noted SYN, which had lived only in memory: a reversing SYN is now
an entry like any other, so it is stored, backed up and migrated. The entries of a tuple share one hash, so finding the others
costs no further cache miss, and choosing another flips a bit in place.

**The window.** Copies lag, so the test cannot be exact, and each widening lets more foreign connections match.

| Rule | Foreign connection matches | Loses |
| --- | --- | --- |
| both directions within 128 MiB | 1 in 800; about 1 in 60 on Linux, whose two initial numbers advance with one clock | a download whose backup is cut off for 0.2 s |
| either direction within 256 KiB | 1 in 3,600 | any connection that is busy both ways |
| **one within 256 KiB and the other within 128 MiB, widened for a direction that has moved** | 1 in 100,000; 1 in 650 if both have moved | a connection that starts to move both ways within the backup's delay |

A copy from before the SYN-ACK has one direction only, so 1 in 13,000 (7,300 while its window also reached backwards), and a match in both directions beats it. These rates are computed, and `sequence_test.cc` samples the last. The position takes the 48 bits of the birth, which TCP no longer needs, so
no format grew. Each 64 KiB of a stream costs one changed record.

A record that had seen the SYN-ACK was at first discarded beside an entry that a late duplicate of the SYN had made, which then
could not follow the data. The record now gives that entry its second direction. Merging the two had also read the missing direction as position 0.

An entry that had missed one direction's segments stayed behind in it for good, and failed once the other direction lagged too.
Acknowledgement numbers now advance it.

**Only the local VM proves an entry.** At first any matching segment did. A late duplicate from the tunnel then made a stale entry
trusted, and it passed the next connection. A proven entry at first also followed its VM to any new position, on the argument that it had seen
every handshake. A cut-off host whose port leaves and returns has not. An unmatched segment now goes unverified, and only a connected
receiver with a proven entry passes it.

**From the large sweep.** An initiator repeated its SYN to an address's new owner, and then acknowledged the previous owner's SYN-ACK, which
opened the new owner's entry although no SYN had arrived. Sending every such segment unverified lost 9 more of 80,000 recovery
seeds, in which a copy of the SYN was the only one left. So only an entry opened in this process does that, and a SYN-ACK erases the entries of its repeated SYN. And an entry in
use lost its connection when 53 MB were unacknowledged, so its window now reaches as far back as forward.

An old copy that matched by chance also won the tie meant for simultaneous opens, against the right entry at the other end. An entry in use now
never yields, so a segment must pass both, and the chance match costs packets instead of a wrong verdict.

### When a copy matches by chance

Three of the last 13 failing seeds were chance matches, one of them a wrong verdict. At one in 100,000 seeds no fix could be
tested, so the `collisions` profile makes them on purpose: half of the reused tuples start where the previous connection's copy matches. The released
code failed 107 of its first 1,000 seeds, 43 by P3. In each traced seed a current copy existed, and lost because the old one had been proven first.

I took a segment near the position in both directions as beyond chance (81 in 2^32); see below. So the position has one more bit, *inferred*, set when
a copy follows a loose match. It travels in records and in the header, whose birth field already held the position, so no format changed.

| Rule | Reason |
| --- | --- |
| Of several matches, an exact one that is not inferred wins, and then the latest admission. | A chance match is always with an earlier connection. |
| While a port recovers, a loose match counts as no entry. | The wrong verdict otherwise passed in the milliseconds before the backup arrived. The other end's answer usually ends the wait. |
| A receiver judges an inferred header by its own best entry, and the two exchange records. | The sender may have only the old copy. |
| A new copy makes an inferred primary compete again, or erases it if the positions agree. | The fast path never looks at alternates. |

These four, which I did not measure apart, left 6 of 10,000 failing. Then:

| Seeds | Cause | Fix |
| --- | --- | --- |
| 6 of 10,000 | An old SYN's record was admitted again under today's epoch, and outranked the current connection; a tie in epochs | A TCP entry keeps its opener's epoch; the erasing above |
| 4 of 20,000 | The answer to a dispute returned the disputed record, not the entry in use; the first of two answers released a held packet; an old copy disputed a SYN-ACK; a mirror's age (below) | each as named |

**Exact matches are chance too.** I had assumed independent initial numbers. The independent check measured Linux: after a reset both advance with one clock, so a copy
matches exactly once in 7,300 reversals, and after TIME_WAIT it usually matches loosely. On real processes an exact match then kept the old orientation although both backups were current. With such
collisions in the profile, 7 of 1,000 seeds failed.

| Step | Collision seeds that fail |
| --- | --- |
| Of two records at one position the later epoch erases the other; every dispute but a simultaneous open goes by records; a restarted switch holds TCP until its file is dated; a rebuilt entry marks its epoch as unknown, since its stamp had outranked the true one | 20 of 64,000 |
| Epochs rank before exactness, except against an entry in use. Half of the 20 were a current copy of a SYN that lost to an exact old one. | 8 of 48,000 |
| A merged record raises the epoch; a SYN-ACK chooses the latest handshake; a disputed segment must also be allowed in its sender's orientation | see [simulator.md](simulator.md#after-the-redesign) |

Holding TCP at a restart first lasted for any fetch, also of an older mirror that a quick second restart had left. That took a restart with 50,000 entries from 27 to 51 ms, and with 250,000 from 62 to 116
(one run before, three after). It now lasts only for a later mirror: 27 to 29 and 52 to 68 ms, on a busy machine. In memory, three alternating runs gave 16.3, 8.5 and 13.2 Mpps before these changes and 14.4, 15.9 and 16.9 after: no difference shown. With sockets, one run before and three after gave 4.3 against 3.5 to 4.3 Mpps, and the same latency.

The profile makes no collision that epochs cannot order. A generation counter in the position would order some of those, but not after a wipe of both ends, and was not built.
Holding every segment until the whole restore ends would close the last window, and stall all of a host's connections for 1 s whenever a holder is down.

Rejected: sending every one-direction match unverified, the fix that I had noted as untried. The same idea had lost 9 of 80,000 seeds in which that copy was the only one.
Also rejected: widening the window for acknowledgements from 16 to 64 MiB behind, which the simulator's lost segments reach. It would raise the worst chance from 1 in 650 to 1 in 520, for
more unacknowledged data than Linux allows by default (6 MiB). An acknowledgement may now be up to 16 MiB behind even if its sender's direction has not moved, which doubles that case's chance to 1 in 3,600.

The other seeds:

| What happened | Fix |
| --- | --- |
| The only copy had seen the SYN-ACK but not the ACK, and expired after 120 s (3 seeds). | Such a copy gets the established timeout. A copy of a bare SYN does not, or a scan before a restart would fill the quota for days. |
| A previous host without a lease said that no more entries would follow. The migration was not committed yet, so it got a lease and opened a UDP flow, whose reply the new host took for an open (P3). | It says so only once the port has left. The new host refetches only when a version has changed. |
| A closed record of the tuple's previous connection closed a new handshake's entry. | A record from an earlier epoch cannot close one. |
| A late duplicate rebuilt an entry that did not know its connection had moved, so its window was too narrow. | The header's position says so. |
| A wipe with no mirror in reach restarted the history clock at 0. A later process continued an older, longer history, and discarded the only copy as 215 s old (2 seeds). | A new history starts at a random value, and distant clocks are not compared. I first allowed 7 days, expecting such comparisons to be rare. They occur in about one seed in six, and 2 of 70,000 failed by chance; a mirror's bound is now an hour. |

### Late duplicates and forked histories

Each of these came from one or two seeds or from the audit, and has a unit test that failed before its fix. No rate is large enough to measure a fix by itself.

| What happened | Fix |
| --- | --- |
| An old file, with no mirror in reach, set the history clock back by 200 s. After a wipe, that process's mirror looked 200 s old, and its ICMP entry was discarded. | A copy is no older than the real time since its last push. The push already carried the owner's clock; the holder now keeps it. |
| An entry that was rebuilt from a packet never learnt its epoch, and so lost to an old copy when both matched loosely. In the unit test a denied segment then passed. | Between two loose matches its stamp counts as its epoch, unless the header that it came from was inferred. |
| A late duplicate of an entry answer installed an old connection as confirmed. It was blocked, so it sent nothing that the other end could dispute. | A blocked entry asks the other end when its VM first uses it. |
| A duplicate that was 2 s late moved an entry in use back by 229 MiB, out of its own window. | A segment from the tunnel moves such an entry back by 16 MiB at most. Since a stray one can then leave it ahead, its VM's acknowledgement moves it back from beyond 128 MiB. |
| That fix kept an entry at a wrong position that a chance match had given it; following every segment had corrected this. | Only a direction that has moved can have late duplicates. I also tried a step of 128 MiB, and two duplicates in a row then left the window. |
| An old record replaced an entry that a RST had just closed, and the RST was dropped. | Only a packet replaces a closed entry. |
| Two inferred copies of one connection tied, and the loose one was chosen and then rejected during a recovery. | The nearer one wins a tie. |
| A late SYN-ACK rebuilt an old connection's entry and cleared its mark for a missing epoch, so its stamp outranked the current connection (P3). | The mark stays. |
| From the audit: with one holder silent, an old file was trusted after 25 ms, while the other holder's mirror waited 50 ms for a second (P3). | Packets wait for a later mirror that has been found. |
| From the audit: a port that had ever migrated trusted the file as soon as its previous hosts had answered (P3). | The file is dated first. |

For the first I considered counting downtime into the history clock, which cannot fork. That would expire the UDP entries of a switch that was merely down.
The holder's own running time is no bound either: it stands still while the holder is down, and would bring back expired entries.
During an upgrade, a released switch never marks a header as inferred, so all its stamps count as credible.
After a reboot the owner's clock usually gives no bound. If the uptime happens to be within 180 s past the earlier push's, an older mirror is aged too little.

## The second design: UDP

UDP has nothing to match, so the three rules stay, with better evidence.

| What happened | Fix |
| --- | --- |
| Both ends lacked the entry and the 1 s wait ran out. The receiver confirmed the guess, and the true record, seconds later, lost to it. | An end that has not heard from every holder and previous host cannot confirm a guess. |
| With guesses living longer, two of them met more often, and stepped wall clocks ordered them wrongly. So they did an old file against a live entry. | A guess that both ends have seen wins, since a lagging host guesses later at a lower epoch. Otherwise rivals are ordered by admission epoch. A header lacks it, so the ends exchange records, and a rebuilt entry asks for it. Births only break ties. |
| A late duplicate of a denied packet was delivered against a guess that the other end had never seen. | An unseen guess delivers nothing; the packet waits for the exchange. |
| A late duplicate of a refuted guess opened an entry on a wiped switch. | An end that may lack entries asks the sender before it accepts a guess. |
| A guess was delivered, its confirmation was lost, and the receiver was wiped. Its reply opened a second guess in the same epoch, which a stepped clock dated earlier. | The wiped end has asked for the entry during its wait. It may not accept that guess yet, but its own is ordered after it, in birth and in epoch. |
| The history clock began at 0 after a wipe, so an older mirror aged newer entries. | A push clock that follows the applied epoch says which copy is later; the history clock only says by how much. |

Putting the epoch into the birth itself was rejected: 48 bits hold either too few epochs or too few milliseconds for a fleet with no edits.

Three more faults lost packets of any protocol:

- A packet without an entry has no stamp, so a cut-off receiver dropped it. It now waits for an exchange of records, which brings one.
- The new host of a port fetched twice, timed from when it applied the migration. An epoch can be applied long before it is committed,
  and a wiped previous host restores late. The inventory now says when more may follow.
- A lost request or answer cost the held packet. Requests are repeated after 25, 50 and then every 100 ms.

## What remains

- Two UDP guesses that neither end has seen from the other, made in one epoch, are ordered by wall clocks. A lost confirmation, a wipe and
  a cut make a reply look exactly like a simultaneous open, so a clock that is behind then reverses the flow.
- A foreign TCP connection matches a stale copy at the rates above, if every current copy is out of reach.
- A SYN was repeated to an address's new owner and lost, the handshake ended with the old owner on a lagging host, and a wipe left only the SYN's copy. The new owner, whom the
  rules allowed, then got the connection's segments (one seed). The same state arises when the new owner did answer and both ends lost the entry, which must pass.
- UDP has no handshake. If a stale file's backups are all unreachable, or a restore or migration has restarted an idle timer,
  a new flow on an old tuple counts as the old flow's reply.
