# The deterministic simulator

## Problem

The design came with a Python model of the protocol. A model says nothing about the C++ that runs, and this one left out
per-tenant streams, backups, migration, timeouts, etcd rollback and P4. Fault tests with real processes run a few
interleavings a minute and cannot replay a failure.

## Choices

- **Run the daemons' cores, not a copy.** `Sequencer` with the real `Catalog`, `Relay` and `SwitchCore` take time and
  messages as arguments, so the simulator supplies only clocks, links, files and a model of etcd. Clients go through the
  JSON API. A seed costs 80 ms of CPU for about 30 s of virtual time. Two runs of 100 seeds, in different processes and on
  8 threads, gave the same fingerprint.
- **Broken variants are compiled in behind a macro**, in a separate build. Source patches were rejected because they break
  at every edit of the code around them, and one build serves all 19 variants.
- **One writer for each tenant.** With one edit outstanding, repeated under its idempotency key, the versions that a host
  may enforce at any time are a plain interval, and the checker needs no search for a linearization.
- **Say what must arrive, not only what must not.** A firewall that drops everything keeps P3 and P4. The outage log turns
  the failure table of `docs/guarantees.md` into a requirement for each packet; about 58% as many packets are required as
  are delivered.

## What it found

The first 3,000 seeds had 173 failures. Those that were faults of the system:

| Finding | Share of seeds | Cause |
| --- | --- | --- |
| connections refused, or leases lapsing, beside a working relay majority | 3% | a switch that had applied an uncommitted epoch was ahead of the surviving relays, which would not serve it |
| P3 and P2 after a TCP tuple was reused in the opposite direction | 0.5% | the old orientation came back from a late duplicate, a stale copy or a lost SYN-ACK ([orientation.md](orientation.md)) |
| P3 after a wipe and a backward step of the wall clock | 0.02% | a record fetched from a backup outranked a connection opened since, by its birth time |
| leases lapsing for over 1.5 s after overlapping cuts | 0.01% | refused connections counted toward the failover's backoff |

None of them showed in the Python model, in unit tests or in the first runs with real processes.

## Where the checks were wrong

Each change was reviewed by someone who had not made it ([audit.md](audit.md)).

| Failure | Change |
| --- | --- |
| edits stopped after a rollback of etcd | the run had shrunk the relays' log to 8 records, far below the stated limit; such runs now keep the default |
| a half-open or blocked TCP flow was lost after 195 s of silence | its timeout is 120 or 180 s. The first fix silenced those flows, which the review rejected because P3 and P4 then went unchecked; now only their delivery is waived. |
| a packet was lost just after a migration whose previous host was down | it is held for up to 1 s, and a later edit or fault may then drop it |
| an ACK reached a VM that had replaced its peer | a repeated SYN had opened a connection of its own to that VM |
| a UDP flow on a reused tuple passed as the expired flow's reply | an old file on a backup holder or previous host can revive an entry too. This is a real limit, now stated. |
| the SYN-ACK of a reversed tuple was lost when both VMs moved | not yet a connection; the SYN is repeated. Also stated. |
| a late duplicate reached a VM that had replaced its peer | that VM had opened its own allowed connection on the tuple, so it inherited nothing |
| a packet was held after a migration although no switch was down when it was sent | the previous host was killed 6 ms later, during the fetch |
| a connection died after both VMs had moved and a previous host was wiped | the check moved the entries at the acknowledgement, but the new host had not applied the epoch yet |

## Checks that were weaker than the documents

**Copies.** The first check gave up a connection for good whenever both ends had lost it and any third switch was
unreachable, and expected backups only after 300 ms without an outage anywhere. It also could not judge more than two
losses at once.

| Option | Result |
| --- | --- |
| Read the switches' tables and mirrors | Rejected: a switch that fails to make a backup would excuse itself. |
| Compute the holders with the product's placement | Rejected: a stream moves to a substitute after 1 s, and stays there. |
| Count only: two backups, less one for each unreachable switch | Rejected: it cannot require a restore from the one holder that is reachable. |
| **Learn the holders from the types of messages, and apply the promised 100 ms** | Chosen. A separate check requires two holders in a healthy fleet, so silence excuses nothing. |

The model was wrong three times before it agreed with the traces. It kept a wiped holder for one more tick. It took any
release for proof that the owner had moved the copy, although a restarted owner first releases streams of its own. And it
expected a port's entries at the new host as soon as the previous host had restored them.

**Working relays.** An etcd root counted only while all controllers were up, and a relay on the small side of a partition
never counted. The check now follows the links. With both changes, 2,000 default seeds required 1,344,113 packets instead of
1,246,912, and two of them failed: with five relays, a switch tried one silent relay every 400 ms and reached the only
working one after its lease had ended.

## Variants that were not caught at first

With the model's faults alone, 2,000 seeds caught 16 of 19 variants. `draft_udp_not_forwarded` is hidden by backups, so it
needs a wipe with both backups cut off, and a flow that stays silent during the restore. `draft_voter_root` needs the
controller to keep the acknowledgement of a relay that has restarted, and `draft_any_lease_renews` a switch that gets leases
but applies nothing. Each got a fault of its own.

That was not enough for a stable test, since any change of timing draws other runs. Seeds that catch a variant:

| Variant | `default`, of 200 | In the profile that now checks it |
| --- | --- | --- |
| `draft_udp_not_forwarded` | 0 | `recovery`: 56 of 500 failed, against 35 without the variant |
| `mutant_lease_from_arrival` | 0 | `leases`: 16 of 100 |
| `draft_voter_root` | 2 | `leases`: 26 of 100 |
| `draft_any_lease_renews` | 3 | `leases`: 12 of 100 |
| `draft_snapshot_not_a_change` | 4 | `leases`: 16 of 100 |
| `mutant_no_batch_void` | 5 | `leases`: 8 of 100 |
| `draft_older_wins` | 5 | `recovery`: 151 of 200 failed, against 8 |
| `mutant_vote_before_catch_up` | 7 | `leases`: 21 of 100 |

The fault meant for `mutant_lease_from_arrival` delayed grants by 3 s, but a switch closes a link after 1 s of silence, so
they never arrived. A delay of under 1 s and then a cut catches it. Silencing a wiped host's flows did nothing for
`draft_udp_not_forwarded` until some runs began with one direction of every pair denied.

Once TCP no longer used births, `draft_older_wins` fell to 6 of 1,500 `recovery` seeds. A wipe just after UDP flows open, with edits
stopped and the wall clock set back, raised that to 12 of 500, and found a fault of the unbroken code at once.
`draft_udp_not_forwarded` then failed 34 of 500.

## Making rare failures common

The default profile took 4,400 seeds for each failure that involved lost files. The `recovery` profile, on the same datapath:

| Step | Failing seeds |
| --- | --- |
| bursts of switch faults only, 36 flows, reuse of most TCP tuples, and a final edit that denies one direction of each pair | 12 of 1,000 |
| any number of losses at once, judged by the model of copies | 16 of 1,000 |
| a restart after a wipe without backups; commits delayed while connections open | 76 of 1,500 |
| a wipe with silent flows; runs that begin with denials; FINs and resets | 67 of 1,000 |

Denser faults alone gave little. The gain came from scripting the sequences that the traces had shown.

## The 45 failures of the first datapath

At `ee0d985`, 45 seeds failed: 24 broke P3 after lost or old files, 5 ran a keyed request twice after a step of a
controller's wall clock, and 16 lost packets. Printing each change of the tuple's entries traced the 16:

| Cause | Seeds |
| --- | --- |
| The sender had lost its entry, so its packet had no stamp, and the receiver was cut off from the relays. | 29626 77858 135402 159161 199111 |
| The note of a reversing SYN was only in memory, and both ends restarted or lost their files. | 37442 70025 183152 192841 |
| A second mirror's copy of an old record erased that note. | 159894 |
| A peer without an entry confirmed a guessed UDP open, which then beat the true record by its birth. | 74134 92142 |
| The history clock began at 0 after a wipe, so a mirror from before it aged the new entries by 216 s. | 11112 |
| A new host timed its second fetch from applying the migration, which committed 4 s later. | 189585 |
| A returning port's leftover entry was trusted while the previous host was unreachable. | 123726 |
| The check was wrong (see above). | 80268 |

## After the redesign

[orientation.md](orientation.md) has the fixes. Each `recovery` sweep used new seeds.

| Code | Seeds | Failed | Causes |
| --- | --- | --- | --- |
| `02d6674` | 10,000 | 8 | a fifth mirror evicted the latest; a port left and returned within one update; two faults of the model |
| the same, with 16 mirrors | 20,000 | 17 | an unaware host moved an old entry to a new position; a lagging host's guess won by epoch; chance matches; unmodelled limits |
| `8c386de` | 20,000 | 14 | a returning port's leftover hid the fetched record; ageing hit fresh entries; six from the model, which assumed that a release speaks for both holders |
| `e554c72` | 40,000 | 12 | eleven ties between two unconfirmed UDP guesses, which wall clocks decide; a record from the handshake was discarded |
| `7724418` | 40,000 | 2 | a lagging host's guess again; a merge read a missing direction as position 0 |
| `9d0e080` | 10,000 | 1 | an entry ignored acknowledgement numbers |
| `23875ec` | 15,000 | 2 | the model dated a backup from before a held packet opened its flow; seed 313141: an old handshake copy with one direction matched by chance, and its orientation won (P3) |
| `8070e80` | 80,000 | 5 | two chance matches; three copies outside the window |
| `5f6569a` | 80,000 | 11 | nine from the fix before it, which made a SYN's copy useless |
| `a023c6a` | 100,000 | 6 | one broke P3: a copy that matched by chance won the tie meant for simultaneous opens |
| `f686cf0` | the same 100,000 | 6 | that seed now loses packets instead |
| `aed2b75` | 40,000 | 2 | an acknowledgement over 16 MiB behind a lost segment; one not traced |
| the first version of `cd6abd7` | 60,000 | 1 | a repeated SYN's copy took a connection to an address's new owner (a stated limit since) |
| `812ebc1` | 40,000 | 2 | two unrelated history clocks were 7 days apart by chance; the check dated a migration's hold by the wrong VM |
| `80695f7` | 40,000 | 3 | three stated limits: a chance match after every copy was gone (P3); an old file's UDP entry in one epoch; a SYN's copy towards a cut-off host |
| a draft of `b09c3ab` | 96,000 | 2 | a previous host opened a flow on a late lease (P3, fixed); two UDP guesses ordered by wall clocks (P3, a stated limit) |
| `b09c3ab` | 96,000 | 0 | 48,000 default seeds passed too |
| `c42a6f1` | 100,000 | 3 | a guess's backup replaced a confirmed UDP entry (P3, fixed); twice the only copy was of the SYN, and expired (a stated limit) |
| `ca530aa` | 100,000 | 2 | a forked history clock (fixed); a copy that the model dates too early |
| `44f56a8` | 20,000 | 1 | a connection resumed 1.1 s late |
| `96cc899`, from seed 1,100,000, which was not new | 100,000 | 3 | a late duplicate moved an entry backwards (fixed); an old file's UDP entry (P3, a stated limit); the model's date again |
| `53b7995`, the same and 100,000 more | 200,000 | 4 | the last two, and the late resumption; two copies of one connection tied (fixed) |
| `44f56a8`, from seed 1,400,000 | 200,000 | 7 | three P3, which were not traced at this commit; three of the P1 reports below; one packet lost |
| `7a5072d`, the same seeds | 200,000 | 10 | one from the rule on late duplicates (fixed); a lagging host's UDP guess won by epoch; a new UDP flow's first packet, not traced; seven of those below |
| **`709a576`,** the same seeds | 200,000 | 8 | see [below](#failures-that-the-inferring-design-left-open) |

So the fixes after `44f56a8` show **no gain in the rate** on new seeds, 8 against 7, although each removes a fault that a unit test reproduces. The rate of 2 in 100,000 before them
was probably luck. Three seeds broke P3 before and one does now, which is too few to compare.

The default profile, always from seed 0:

| Code | Seeds | Failed | Causes |
| --- | --- | --- | --- |
| `6b1c455` | 100,000 | 1 | within the limit on positions |
| `8070e80` | 200,000 | 2 | an acknowledgement reached an address's new owner, in the same tenant, which the checker counts under P4; 53 MB were unacknowledged |
| `5f6569a` | 200,000 | 1 | the same regression as above |
| `a023c6a` | 200,000 | 0 | 20,000 `leases` seeds passed too |
| `f686cf0` | 200,000 | 0 | |
| `c42a6f1` | 200,000 | 1 | a segment that the delivery gate dropped had moved the receiver's entry (fixed); 20,000 `leases` seeds passed |
| `ca530aa` | 200,000 | 0 | |
| `44f56a8` | 40,000 | 0 | |
| `7a5072d` | 200,000 | 0 | |
| `709a576` | 50,000 | 0 | |

The model of copies now includes four stated limits, and these waive delivery or, for UDP, the orientation: a TCP copy that is too far behind its
connection, a copy beyond a port's three previous hosts, an expired UDP entry from an old file, and the tie between two guesses when the
replier's clock is behind. The first cost 0.6% of the required packets.

A change of the protocol changes a seed's whole run, so a seed that passes afterwards proves nothing. Each of the 13 seeds that failed at `f686cf0` was traced with the replay's
list of entry changes, and the fixes have unit tests that fail on the code before them, except the last refinements of the ranking, which only the `collisions` profile covers.

Three checks changed after failures, and each change was then measured separately ([audit.md](audit.md)):

| Change | Required packets that it waives |
| --- | --- |
| A sender's copy is unusable while a lost segment has put it over 16 MiB ahead of the acknowledgements. At first this covered both ends' copies, which was too lax. | 0 of 1.6M |
| The hold after a migration counts from when the host applied it, and for each VM. | 121 of 1.6M |
| `collisions` waives the orientation while no current copy is in reach. At first it did so for the rest of the flow, which was too lax. | a new profile |

## Failures that the inferring design left open

Every large sweep found another cause, which is why that design was replaced. A seed replays only at the commit named.

| Profile, commit | Seed | Result | Cause |
| --- | --- | --- | --- |
| `recovery`, `709a576` (8 of 200,000) | 1403409, 1411813, 1495753, 1502806 | packets lost | The VM had sent segments that never arrived, so both its numbers were outside the window of the copy that was left. The model counts that copy; I read this from the traces, and did not check each step of the model. |
| | 1444952 | packets lost, then P3 | A holder's old file brought back an expired UDP entry. The current one had been rebuilt and lacked its epoch, and a stepped wall clock ordered them (a stated limit). |
| | 1466284, 1496240, 1582157 | P1 | The flow was admitted on the port's new host, and the cut-off previous host only took over that entry. The check counts this as an admission. The rules allowed the flow. |
| `recovery`, `53b7995` | 1189690 | packets lost | The only copy was 163 MiB behind (a stated limit). The model dates it 100 ms early, before the SYN-ACK, and such a copy would have matched. |
| | 1210684 | packets lost | The only copy was on a port's third previous host, which had been wiped and cut off. The connection resumed 1.1 s later than the model requires. |
| `collisions`, `709a576` (3 of 50,000) | 730760, 745415 | P3 | A repeated SYN had raised the old connection's epoch to the new one's (a stated limit). |
| | 704399 | P3 | After three migrations both ends had only old copies, one of them on a cut-off host. |
| `collisions`, `7a5072d` (8 of 100,000, with those three) | 778232 | P3 | one epoch again |
| | 773513 | P4, within one tenant | The copy of a repeated SYN took the connection to the address's new owner (a stated limit). |
| | 778411, 784662, 795694 | packets lost | Not traced to their causes. |

The `collisions` profile failed 5 of 50,000 seeds at `96cc899`, 4 of 100,000 at `53b7995`, and 9 of 100,000 new ones at `90303b6`.

The stated limits that seeds have hit are left in the check, so that their rate stays visible.

Each of these is now a test in `tests/simulator/scenario_test.cc`. The tests script the causes as described above, since the
seeds no longer replay.

| Seeds | Test |
| --- | --- |
| 1403409, 1411813, 1495753, 1502806 | `SurvivesWipeAfterManyMegabytesWereLost` |
| 1444952 | `OldStateDirectoryDoesNotReviveExpiredUdpFlow` |
| 1466284, 1496240, 1582157 | `CutOffPreviousHostDoesNotTakeOverFlowFromNewHost` |
| 1189690 | `RestoresReplicasThatAreFarBehindTheSequenceNumbers` |
| 1210684 | `RestoresFromThirdPreviousHost` |
| 730760, 745415, 778232 | `RepeatedSynDoesNotFavorOldConnectionWithinOneEpoch` |
| 704399 | `IgnoresCopiesLeftBehindByThreeMigrations` |
| 773513 | `RepeatedSynDoesNotTakeConnectionToNewOwnerOfAddress` |
| 778411, 784662, 795694 (never traced, so only their workload) | `TupleReusedAtOldSequenceNumbersSurvivesWipes` |

## An oracle that follows the specification

With [replicas that are never stale](connection-state.md), the promise is short: a connection has the orientation that its
VMs gave it, while either end retains an entry. The old oracle could not check that. It had copied the implementation's
sequence windows, and guessed from timings which copies existed.

The new one reads the tables, which was rejected above because a switch that makes no copy would excuse itself. So it also
checks that opens are recorded, that replication completes, and why each copy vanishes. Orientations come from the VMs'
sockets, and for UDP from the end whose datagram created the flow's ID. If one step creates both ends on one switch, the
entry's own flag orders them, and that VM must have sent a datagram.

Scanning every table after every event took 20% of a run, so it now skips partitions that cannot have changed.

### Faults of the product

Only the first was a wrong verdict. Each has a unit or scenario test.

| Finding | Cause |
| --- | --- |
| **P3:** a denied flow kept passing | Its entry had adopted an allow from a later epoch. The switch then applied that edit and its reversal in one update, which changed nothing and so revalidated nothing. An adopted verdict is no longer extended to later epochs ([connection-state.md](connection-state.md)). |
| a simultaneous open lost a SYN-ACK | a retransmitted SYN replaced the note that identified it |
| a reversal was undone while it waited | the VM's earlier SYN stayed noted until the wait ended |
| a same-host reply was delivered before its entry was replicated | a restored tentative entry still counted as replicated once confirmed |
| a live connection's entry expired after 30 s | a port returned to a host whose replica had been its table, and had kept an old close |
| the same | a late duplicate moved the expected sequence number, so a late RST looked real; a restored entry expected 0, which a refusal has |
| the same | a late SYN overwrote the note, so the next SYN-ACK passed without clearing the previous connection's FINs |
| a stray RST could end a connection once in 65,536 times (from the review) | both ends compared the low 16 bits; the receiver now compares their XOR with the high 16 |
| new connections waited for a silent holder despite two complete replicas | another port of the host had none, and holders are listed per host. Such a port now keeps the holder as an exception. |
| a tuple was held up for 2 s | a refusal waited for the restore although its table had the entry |
| a cut-off switch forwarded nothing after a plain restart | it had been wiped within 5 s, and the watermark that reached its start epoch was not cached |
| replicas stayed empty | nothing filled them during a stalled restore, or after a restart with an uncommitted placement |

### Corrections of the oracle

| Report | Why the oracle was wrong | Change |
| --- | --- | --- |
| a replica vanished at each restart | replicas attach after the table | unattached partitions are not scanned |
| a second answer to a SYN was lost | a refusal clears the note, and so does an earlier handshake's SYN-ACK that was held | an answer is required only without another handshake in the 2 s before its SYN |
| a RST or an ACK passed in another orientation | limits 2 and 6: one VM was not in the segment's connection | the last handshake's orientation counts too, unless both VMs are in it |
| a reversal came after a later handshake | a VM's held SYN-ACK follows only its own earlier packets | an opener's handshake dates from its SYN |
| a reversing SYN-ACK was late | it waited for a silent holder | the wait counts from the send |
| deliveries before replication; early expiry | several changes within one step looked like one | tables are scanned at each delivery too, and a new ID or orientation is a deletion and a creation |
| a same-host entry had one replica | it had been restored, or the host could not know the latest holders yet | a restored confirmed entry counts as replicated; the fewest holders that the host may follow count |
| a challenge ACK reached a stranger | it went to its own connection's owner of a virtual IP | the sender's entries are recorded for every owner |
| packets to a virtual IP were late, or did not extend a timeout | they waited behind those for another owner, or the switch chose that owner | both are waived |
| a restore or a reversal did not end | a switch needed an uncommitted epoch, or followed a relay that did not know of a commit | placements count as known only with a relay quorum, and after lost state only once commits flow |
| a restore did not delist a silent holder | the wiped host was itself one of three holders, so only one replica was complete | the host counts among the holders |
| a needed replica was abandoned | a holder had been read just before its wipe | only holders that were wiped together with the host count as incomplete |
| the same | a holder had been read, and was delisted together with the unread one | it counts as complete |
| a replica had an entry before its table | two counters in the scan's summary cancelled out, so a table was skipped | they are compared separately |
| a SYN-ACK left no entry | the switch paused before the send, and its table became a replica | any copy counts |
| the same | in a simultaneous open its receiver was in the middle of a reversal | such SYN-ACKs are exempt |
| a replica deleted a retained entry | the previous host had expired it, unaware of the migration | any table's deletion explains a replica's |
| a cut-off host admitted a SYN | it paused between the gate and the send | the gate's time counts |
| a live connection's entry expired after a late RST | the RST was exactly in sequence, so a real VM accepts it | VMs do so too. One end may still lose its entry to a match in the 16 bits that it checks. |

A review by someone who had not written the oracle led to the floors, the check that opens are recorded, the count of
complete replicas before a delisting, and the admission gate for reversals.

The two corrections about commits, and two new faults, lowered the required shares by 1 to 2 points. The floors of `leases` and
`recovery` went from 16% to 14% and 15%.

A later review found four waivers too lenient:

| Waiver | Now |
| --- | --- |
| any holder that was not wiped with the host counted as read | It must have been complete and able to answer the host during the restore, and not have the lost entry. |
| the 1.8 s before an unrestored port's delisting was unchecked | Checked for listings older than the binding, since a previous host can write to no other. The new mutant `delist_without_delay` failed 3 of the first 4 seeds. |
| datagrams to a virtual IP need not extend a timeout | Only while the switch may not know of a change of owners, or has an entry for another owner. |
| any table's deletion explained a replica's | The table must have the binding of the holder's applied epoch, and its entry the same orientation. |

With these, 4,000 `recovery`, 700 `collisions`, 700 `default` and 200 `leases` seeds passed.

**Still unchecked:** that a host with its table delists a silent holder for a waiting packet; that the complete replicas
which a host could read were really read; timeouts above 3 hours; and a half-open
connection's 120 s. The oracle also takes the 4.5 s in which a port must regain three holders from the implementation.

### Mutants

| Mutant | Result |
| --- | --- |
| `tentative_entry_sent_as_confirmed` | Passed 300 seeds: no flow was ever recorded, so nothing was required. The check on opens catches it. |
| `abandon_without_complete_replicas`, `no_announcement` | Passed 300 seeds until each had a fault of its own, and the first a check. |
| `restore_never_delists` | Caught by only 2 of 500 seeds; the previous two by about 1%. |
| `any_lease_renews` | No seed catches it. A packet now waits while its switch asks the sender for a lease, so the mutant costs only a round trip. `lease_test` must fail instead. |
| a confirmed UDP header decides during a restore | Passed 300 seeds and was not kept. It needs two ends that disagree; the model catches it. |

### The model

`tests/model` extends the design's model with what that omitted: a confirmed TCP header during a restore, the same-host
wait, refusals and challenge ACKs, held packets, uncommitted epochs, adopted stamps, one partition per port, holders per
host, notes that survive a restart, and the ID in replies. It has no counterexample to the design. Its first failures were
its oracle's: limit 6 for a VM that ignores a SYN-ACK, and a simultaneous open whose second SYN-ACK replaces an entry.
It omits ports that are exempt from a delisting.

### Sweeps

| Code | Seeds of each profile | `default` | `recovery` | `collisions` |
| --- | --- | --- | --- | --- |
| `8a6d6a3` and a faster scan | 10,000 from 0 | 2 | 2 | 2 |
| `8a6d6a3`; five jobs aborted on a port that the oracle did not know | about 192,000 from 1,000,000 | 15 | 79 | 84 |
| `91b041e` | 10,000 from 300,000 | 0 | 0 | 0 |
| `91b041e` | 300,000 from 2,000,000 | 2 | 12 | 15 |
| `cff296c` | 300,000 from 3,000,000 | 2 | 5 | 12 |
| `c92ee2f` | 300,000 from 4,000,000 | 0 | 1 | 2 |
| `3d1b204`, with shards | 300,000 from 5,000,000 | 0 | 0 | 0 |
| `f130fcc` | 300,000 from 6,000,000 | 2 | 0 | 9 |
| `6f32ce3`; 60,000 `workers` seeds passed | 300,000 from 7,000,000 | 1 (7228447) | 1 (7258169, P3) | 2 (7089205, 7167740) |

A sweep of 900,000 seeds computes for 42 to 49 core-hours. Cores take blocks of 25 seeds from a shared counter, so machines that differ twofold in speed finish
within 4 s of each other. PGO with LTO gave the same fingerprints and, in single runs on a busy machine, between no gain and a third; it was not used.

The table counts failed seeds. Of the second sweep only a sample was traced. Of the 29 at `91b041e`, one is the P3 fault above, and 14 were
put down to three errors of the oracle, from their traces; they were not rerun, since the code had changed. The other 14
replay only at `91b041e`, so unit tests, and not the seeds, show that the faults of the product are fixed.

| `recovery` | `collisions` | Cause | Change |
| --- | --- | --- | --- |
| 2023387, 2140745 | | A replica kept the sequence numbers of an earlier connection on the tuple. After a migration that connection's late RST matched them, and the entry expired in 30 s. | A restored entry forgets both numbers, and learns each separately. |
| 2179795 | 2085366, 2239924 | A cut-off switch had the table, but not the port's policy. The packets that it held or dropped extended no timeout. | The port's timeouts restart when its policy arrives. Packets that wait for a throttled classifier had the same fault, and now extend theirs. |
| | 2246835 | A wiped holder asked for its replica once a second, and consecutive requests were lost. | It asks every 250 ms. |
| | 2222833 | The oracle was wrong: unaware of an uncommitted migration, the previous host expired an idle entry and opened a new flow. | Expiry ends retention in the specification, so that host may create another entry. Its timeout and the invariant are still checked. |
| 2256003 | 2067582, 2074096 | A challenge RST to a virtual IP went to the owner with the old entry. | Fixed in the choice of the remote port. |
| 2139525 | | A packet was late: during a relay partition, the new host had not finished preloading the tenant. | See [below](#lost-and-late-packets). |
| 2019390 | 2015576 | A packet was lost: a restore outlasted the oracle's bound. | See [below](#lost-and-late-packets). |
| | 2031061 | A packet was late: four consecutive messages to one holder were lost. | See [below](#lost-and-late-packets). |

## The sweep of `cff296c`

300,000 seeds of each profile, from 3,000,000: 2 `default`, 5 `recovery` and 12 `collisions` seeds fail. They replay at that commit, and all have since been traced: here, in [entry-expiry.md](entry-expiry.md) and in [delisting.md](delisting.md).

```
recovery seed 3036663 violates retention: t=12.8743 port 88 abandoned a replica that it needed
recovery seed 3102333 violates retention: t=4.2454 port 67 abandoned a replica that it needed
collisions seed 3167571 violates replication: t=21.8000 port 33 has fewer than 3 holders
collisions seed 3177195 violates retention: t=3.9775 port 63 abandoned a replica that it needed
```

### Lost and late packets

Nine seeds of `cff296c`, and the four of `91b041e` that were left (in italics), had five causes.

| Seeds | Cause | Change |
| --- | --- | --- |
| `collisions` 3111399, 3223808, 3270682 | Once an owner of a virtual IP had challenged a SYN, it got every bare RST on the tuple for 120 s, also those of a connection with the other owner. The previous sweep's fix had caused this. | The note records the challenge's acknowledgement number, and takes only a RST with that number. |
| `default` 3172200 | A full etcd stops the heartbeat, so both controllers became active. When space returned, one counted a demotion and doubled its grace period. After two of those a real failover took 2.07 s, and without a relay majority every lease expired. | That is no demotion. |
| `recovery` 3223764, *2139525*; `collisions` 3175144 | A switch that was preloading a tenant had an uncommitted epoch, and moved to a relay without it. That relay sends nothing, so the migrated VM was down until the partition ended. | The switch moves to a relay that has its epoch, also after a restart. It may reach none, which [a later fix](bugs/relays-preload-stalls-during-partition.md) covers. |
| `recovery` 3123265, *2019390*; `collisions` 3183268, 3226805, *2015576* | The oracle was wrong. One epoch had delisted a holder and listed it again, which discards its replica. The oracle still counted that as complete, and demanded a delisting that the specification forbids. | A new listing is incomplete. |
| `collisions` *2031061* | The oracle was wrong: random loss exceeds any fixed time at some rate. Here the host had paused while its backoff for a silent holder was 500 ms. | It counts the messages that each pair of switches lost, and requires an exchange only if one retry interval for each, and one more, fit the bound. No bound grew. |

With only the oracle corrected at those commits, the four seeds of the first two rows still fail and the other nine pass. The four
pass with only their fixes of the product.

Four temporary profiles then concentrated on these conditions: 12% message loss, only flows to a virtual IP, mostly control-plane faults,
and migrations during relay partitions. In some thousands of seeds each they found one more fault. Two owners that had accepted the same
SYN challenged with the same number, and every RST went to the first. A segment from another owner with that number now ends the challenge.
They missed its counterpart, which `collisions` 4264351 found at `c92ee2f`: at an end without an entry, the note of another owner's SYN
took all of the VM's segments. It now takes only answers, and a plain ACK only until the VM gets a segment from someone else.

The audit on real processes found that a restarted switch held packets for its first lease for only 250 ms, less than one relay failover. They now wait for
2 s, except a SYN on a tuple with a connection. A VM's later packets wait behind an open, so in those 2 s the oracle
requires a packet from an end without an entry only if its switch reaches a relay.

**Not solved:** if a VM has entries with two owners of an address on one tuple, its packets go to the preferred owner, even if the other
connection is newer. The oracle expects the same.

### Entries that ended early

Six seeds of `cff296c` had two causes, both in the product. They led to a redesign, which [entry-expiry.md](entry-expiry.md) describes.
It changes the seeds' runs, so unit tests that fail at `cff296c` show the fixes.

The next sweep, of `c92ee2f`, had no early expiry, but two errors of the oracle. Each has a scenario test, and its seed passes with only the oracle corrected.

| Seed | Why the oracle was wrong | Change |
| --- | --- | --- |
| `recovery` 4180184 (P3) | A segment's own lookup expired its entry, so it left without one, and a duplicate passed under limit 2. The oracle had looked before the lookup. | An expiry at that instant counts as no entry. |
| `collisions` 4114970 | A previous host, unaware of the migration, deleted its entry for a held SYN-ACK that reversed the tuple. A later handshake at the new host had superseded it. | A former binding's table may delete an entry for an opposite SYN-ACK that it got. |

## Batches and paused workers

The other profiles give a switch one packet for each call. In `workers`, input accumulates for up to 12 ms, and after 1% of the calls
one worker pauses for up to 3 s before it sends, while the tables and the policy go on changing. The oracle judges such a packet's
orientation at the gate, and the policy again when the VM gets it. The packet need not arrive. Workers still never overlap within a call.

Its first failures were the oracle's. It skipped a replica that had changed later in the same batch, missed an entry that
a later packet of the batch had deleted, and expected no wait for a SYN-ACK that the switch had yet to read.

## The sweep of `6f32ce3`

Four seeds from 7,000,000 fail, and replay at that commit. All are **open**: each trace was read once, and nothing was changed.

| Seed | Report | What the trace shows |
| --- | --- | --- |
| `recovery` 7258169 | P3 | The opener's VM had been silent for 200 s. Its host, which had not applied an uncommitted migration, expired the entry, and the VM's next datagram passed as a reply in the other VM's allowed flow. The oracle seems to count the new host's copy as retained. |
| `collisions` 7089205 | late by 0.7 s | All switches and both controllers had been killed. Both directions were released together, so a lease was probably missing. |
| `collisions` 7167740 | lost | It was delivered 1.1 s late, at the host to which its receiver had migrated meanwhile. |
| `default` 7228447 | lost | A switch that heard no relay was killed 36 ms after a change of holders, and forwarded nothing after its start. Its policy cache may have been older than its table. |

## The sweep of `d25672bf`

These seeds from 800,000,000 failed, and replay at that commit. None delivered a packet that the rules deny.

| Seed | Report | Verdict | Change |
| --- | --- | --- | --- |
| `collisions` 800001922 | P2 | The product was wrong: [a RST followed another port's entry](bugs/reset-for-syn-ack-follows-other-entry.md). | The switch asks the owners. That changes the seed's run, so unit tests show the fix. |
| `collisions` 800002896 | an open left no entry | The oracle was wrong. Both switches had admitted a SYN, but a late duplicate of an earlier SYN overwrote one note and a migration lost the other. The VM's challenge ACK for that duplicate gave the responder's entry, which had the right orientation, both numbers of the new handshake. So that entry carried the first SYN-ACK, as it does a retransmitted one. | The excuse for a repeated SYN-ACK also covers one that follows a challenge ACK with exactly its numbers, if the table then had a responder's entry. A note must still be in doubt. |
| `workers` 800000815 | live | The oracle was wrong. After every copy was wiped, a late duplicate from a standby owner left a routing hint, which a further wipe lost. The oracle still required the next datagram at the standby. By limit 1 it opens a flow to the preferred owner, which the rules denied. | A hint ends with its switch's process or its port's binding. The datagram is then required at the preferred owner, if allowed. |
| `shared-groups` 800004843, 800009067, 800015340 | P2, live | The simulator was wrong. It kept a killed switch's queue of slow group preloads, so the next process waited 12 to 16 s for work that no longer existed before it loaded a tenant. | That queue ends with its process. This changes the profile's runs, and has no test of its own. |
| `collisions` 800013259, 800022951 | retention, invariant, P2 | The product: a stray SYN-ACK's random number acknowledged a stray SYN and under 64 KiB of Fast Open data, and reversed the connection. | None. It is [a known issue](bugs/earlier-syn-ack-within-fast-open-range.md). Moving such numbers out of that range hid it, and was undone. |
| `workers` 800019579 | P4, within one tenant | The product: [a previous owner's SYN-ACK fell into that range](bugs/earlier-syn-ack-within-fast-open-range.md). | None. It is a known issue. |
| `shared-groups` 800014850 | live | The product was wrong: [failovers during builds lengthened the failover timeout to 2 s](bugs/failovers-during-builds-lapse-lease.md). | A preload's last piece lowers it again. |

Seeds 800002896 and 800000815 pass with unchanged traces. Their tests in `ScenarioTest`, which fail under the former oracle, are
`RespondersEntryCarriesASynAckAfterItsChallengeAck` and `DuplicateFromBeforeTheReceiversRestartSelectsNoOwner`.

## Seeds from 810,000,000

These failed at 3939fdd. A developer (a model) who wrote neither the fixes nor the oracle traced them. Both were errors of the oracle's rules for owners,
which [pins](pins.md#the-oracle) have replaced. The seeds pass, but claims have changed their traces. So `ScenarioTest` scripts both:
`HandshakeWithADeletedOwnerHasReplacedTheConnection` and `SynAfterAResetWithoutAnEntryAwaitsNoSilentOwner`.

| Seed | Cause |
| --- | --- |
| `collisions` 810004773 | A second owner's SYN-ACK replaced a connection, and was then dropped with its port. That is limit 6, but `IsReplacedByInactiveOwner` counts only delivered SYN-ACKs. |
| `workers` 810007273 | A SYN waited behind a RST's owner query, and its switch was killed meanwhile. The oracle exempts SYNs from that wait. |

A lead from the first, not reproduced: the client's retransmissions never matched the abandoned entry's number. That would matter if an entry were abandoned wrongly.

## New seeds on 0.4.0

2,000 seeds of each profile but `long-idle`, from 7100000, ran at 0eb4735c. Three of those 24,000 failed.
Two more failed among 86,000 later ones. None passed a denied packet.

| Seed | Report | Cause |
| --- | --- | --- |
| `default` 7101670 | P2 and liveness: two packets are lost | The product: [a restart raised the leases above a lagging tenant's epoch](bugs/restarted-switch-without-lease.md). |
| `routers` 48201491 | P2: a packet is 1.4 s late | The same, with a peer's leases. |
| `routers-recovery` 7100405 | P2: a packet is late | The product: [the port had only deferred holders](bugs/only-deferred-holders.md). |
| `shared-groups` 48203190 | liveness: a SYN is lost | The product: [a failover waited for longer than the lease](bugs/failover-margin-outlasts-lease.md). |
| `gateways` 7101074 | P2: a flow is translated anew | The oracle. A flow's first datagrams left with a floating IP that was being removed, and waited 1.2 s at a paused gateway. A later one opened a new connection through SNAT, and passed first. An overtaken datagram may now have the translation of an assignment that has ended since. |

Each was replayed at db2537ce. All but 7100405, whose trace shows its cause, were also run there with only their own fix, and pass. That of 7101074 has an unchanged trace.

`recovery` 745 failed after the fixes for dead holders had moved its timing. A SYN-ACK for another port had overridden a deferred holder's copy, which is limit 6, and the oracle required that copy when the holder was listed anew.

## Three seeds after a change of timing

A patch that sent fewer probes and pushes, and was not kept, made these fail on e4bc8889. It caused none of them: a test shows each without it.

| Seed | Report | Cause |
| --- | --- | --- |
| `zones` 344 | invariant: a holder has a stale copy for 26 ms | The oracle. That holder was deferred. A SYN-ACK waited at the port's host for its override, and reversed the entry 4 ms after a migration that the host had not applied. The new host read the override and skipped the deferred copy, but the oracle counted only overrides by the current binding's table. |
| `flow-logs` 66 | a `close` record's epoch has the opposite verdict | The product: [a deferral raised the admission epoch](bugs/deferral-raises-admission-epoch.md). Fixed for handshakes. |
| `workers` 198 | P2 and liveness: two packets are up to 0.74 s late | The product: [a dead holder beside a lossy link is awaited](bugs/dead-holder-beside-lossy-link-delays-opens.md). Open. |

With the patch and their fixes, the first two pass with unchanged fingerprints. `ReversalByThePreviousHostOverridesTheDeferredCopies` scripts the first, wipes the new host, and checks both verdicts
after the deferred holders have returned. Under the former oracle it fails only by that report.
