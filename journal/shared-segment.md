# One shared-memory segment, and the migration to it

## Problem

In 0.1.0 any file at `state_dir/connections` became the table, so a restored copy brought old entries back.
[Replication](connection-state.md) now needs a table that is current or absent.

## Choices

| Question | Choice | Rejected |
| --- | --- | --- |
| The segment's name | A hash of the cluster and host IDs. | With the path of `state_dir`, as before. A switch that ran in directory A, then B, then A again would find A's token matching a stale table. |
| A copy of `state_dir` | The header names the token's file. A start elsewhere is a wipe while that file still has the token, and a move otherwise. | A new token at every start. An old `state_dir` would then wipe a current table, and the change needs two phases to survive a kill. |
| A full `/dev/shm` | Delete the segment and the token, and copy the table to private memory. | Refusing entries stops new connections. Private pages for the new entries alone would exhaust the 65,530 mappings of a process. |
| Deleted clusters | `down --drop-connections`, and a scan each minute by one switch of the machine. | Removal by a plain `down`, which would end the connections of attached VMs. Removal at the first scan, which would wipe the other switches of a moved directory while the first starts. |

If the last cluster of a machine is deleted after a plain `down`, its segments stay until a switch runs again or the machine
reboots.

One sequence can still present a stale table. A process runs with another `/dev/shm`, so it can invalidate only the token. Then
the earlier `/dev/shm` and a copy of the earlier token both come back.

## The migration

The first version imported entries only for ports that 0.1.0 had bound. But the control plane is upgraded first, and a port that
it creates or moves has a later binding while an old switch still records its connections. The file now covers every binding up
to the highest epoch that it shows, in an entry or in its push clock.

A file that returns later is ignored if any holder has a complete replica. One that is newer than the token means that 0.1.0
has run again, and destroys the segment. Unanswered SYNs are not imported, nor the backups that the file held for others.

## Measurements

`bench/datapath/run.py --suites connect restart` with one shard, alternating with 0.1.0, three times. The machine's load average
was 65 to 103 on 32 cores, so the times show mostly scheduling. Each is a median of three, in ms from `exec`.

| Until packets pass both ways | Now | 0.1.0 |
| --- | --- | --- |
| 50,000 entries, killed | 61, 37, 49 | 106, 48, 58 |
| 50,000, wiped | 48, 44, 68 | 171, 67, 74 |
| 250,000, killed | 44, 44, 77 | 137, 85, 94 |
| 250,000, wiped | 65, 81, 116 | 95, 117, 56 |
| 2M, killed | 251, 312, 522 | 833, 528, 317 |
| 2M, wiped | 326, 231, 246 | 190, 183, 145 |
| 2M, wiped, until the restore ends | 9,300; 6,200; 8,300 | 1,200 each time, but [incomplete](release-comparison.md#restoring-2m-entries) |

With 50,000 entries a switch used 35, 33 and 35 ms of CPU time until it was healthy (0.1.0: 35, 36, 35). Wiped, it used 81, 80 and
71 ms (30, 31 and 34, but 0.1.0 was healthy before its restore ended).

A whole restore reads all three replicas while the switch is also refilled as a holder: 8M records for
2M entries, in 2.7 to 3.0 s of CPU time, a third of it in `ReadRecords` and `FindAll`. Packets do not wait for that, because their tuples are looked up first.
In at least 4 of the 18 wipes at 250,000 and 2M entries, packets were still missing when the load generator stopped waiting, after 200 ms
without progress. Six more wipes at 1M entries dropped no allowed packet, and delayed none by more than 192 ms.

| `connect()` between Linux namespaces, median us | Now | 0.1.0 |
| --- | --- | --- |
| on one host | 603, 566, 457 | 197, 195, 211 |
| on two hosts | 373, 386, 306 | 388, 359, 369 |

So the wait for two holders costs a same-host connect 0.25 to 0.4 ms on loopback: one round trip with its wake-ups.

A million connections on four switches took 101 bytes for each copy of an entry, with its index. After they expired the segments were
under 1 MB again, but 14% of the memory stayed: the index had shrunk, and malloc kept its pages. Releasing them with `madvise`
left 4.5%.

## Scenarios against 0.1.0

Several first versions of the end-to-end scenarios passed on 0.1.0, and had to be made harder:

| Scenario | What it lacked |
| --- | --- |
| 17 MiB unacknowledged | Data in the other direction too. One matching direction was enough. |
| A server in TIME_WAIT | TCP timestamps off. With them Linux accepts the SYN, and sends no plain ACK. |
| A cut-off server speaks first | A dead previous host. A live one redirects. |
| An old copy after a policy restore | A holder that missed a reversal. The variant with an old `state_dir` still passes on 0.1.0. |
