# Large requests beside other projects' edits

## Problem

One thread executed every request to completion, and also wrote the heartbeat. Rate limits bounded how often a project could
send a large request, not how long one took. A sorted list over 198,000 rules took seconds, so a standby took over, received the
retried request and stalled in turn: 27 takeovers in one short run. The queue was fair by request size, which says nothing
about `GET ...?limit=10`.

There are two serial resources: the sequencer's thread, and the log itself, which etcd and the relays handle in order. The limit
for a neighbour is one slice of each: about 0.3 ms of execution, and one etcd write of 64 KiB.

## Design

1. **Try small first.** A request runs on the sequencer with a limit of 12 KiB of row accesses. Past it, it is undone and runs on
   a thread pool. The store counts the work, so no list of expensive paths exists that could be incomplete.
2. **Snapshots by before-images.** Rows still change in place. An open snapshot collects the old value of each row that changes,
   and costs nothing otherwise. Uncommitted large writes are hidden in the same way (`store/database.h`).
3. **Locks by project.** A conflict aborts and queues the later write, so no thread ever waits for a lock.
4. **The epoch comes last.** Rows contain their epoch, which is unknown while a large write runs. It uses a secret random number,
   which the commit and every reader of the record replace.
5. **Parts.** The record goes to etcd and the relays in parts of 32 KiB between other edits. Relays build the scope's next version
   part by part, and swap it in when the short final entry arrives.
6. **Fairness by time.** Each project is charged the measured time of its requests, on the sequencer and in the pool.

Going through the other paths found these, also fixed: forwarded bodies were copied whole on the sequencer's thread; a standby
applied a large record in one step while it forwarded requests; the HTTP thread copied whole responses; rule hits and switches'
answers were processed in one step; and hash tables of a million rows grew in one step. A test of the parts then showed that one
history row could make a checkpoint chunk of megabytes.

Considered and not built:

| Option | Why not |
| --- | --- |
| a second catalog on a reader thread | twice the memory and replay time, and one long read delays all others |
| coroutines that yield on the sequencer's thread | every library call that takes long, such as parsing 8 MB of JSON, needs its own treatment |
| a heartbeat thread | it hides a stuck sequencer, and edits still wait |
| reserving a future epoch and filling the gap with empty records | a wrong estimate stops everyone |
| spacing large writes so that they delay under 1% of edits | one every 10 s or more: a lower quota by another name |

## Measurements

`bench/large_requests.py`: 50 neighbours make 300 edits/s. The figure is their p99 in ms from sending an edit until
`?wait=enforced` returns, alone and then beside the load. The large projects have no bound port, so switches apply none of their
edits. Each cell is one run of 4 to 10 s on 32 cores that other jobs kept at a load average of 40 to 90, and the columns were
measured at different times. Only large ratios count.

| Load | Before | Steps 1 to 4 and 6 | With parts | Again | Again, etcd on tmpfs |
| --- | --- | --- | --- | --- | --- |
| sorted list, 198,000 rules | 45, 14,999; 27 takeovers | | | 62, 69 | |
| filter, 800,000 ports | 222, 21,884; 27 takeovers | | | | 38, 146 |
| diff of 27,000 rules | 39, 695; 2 takeovers | 71, 110, with dry runs | | 93, 131 | |
| dry runs of 5,000 rules | 83, 94 | | | 68, 63 | |
| transactions on 20 groups of 9,900 rules | 32, 23 | | | 61, 58 | |
| `admin_state_up`, 14,000 ports | 38, 1,711; 2 takeovers | | 53, 61 | 67, 1,960; 1 takeover (a) | 77, 158 |
| 5,000 rules, deleted with their remote group | 59, 303 | 59, 188 | 54, 65 | 199, 1,119 (a) | 98, 96 |
| 200,000 addresses | 51, 376 | 42, 227 | 44, 53 | 55, 67 | 58, 82 |
| rollback of 5,000 rules | 58, 410 | | | 1,027, 173 (a) | 36, 50 |
| deleting a project with 9,900 rules | 60, 393 | | | 3,079, 383 (a) | 37, 54 |
| all at once | | | | 71, 1,551 (a) | 44, 283 |

(a) Another cluster was loading 800,000 ports onto the same disk. Edits stalled for a second even with no load beside them, and
not on tmpfs, so the disk is the likely cause. That was not proved.

Moving work off the thread was not enough for writes: they still cost neighbours 3 to 5 times their latency, in etcd and the relays.
Parts removed most of that. Their price is the large writer's own rate while others edit: edits of 200,000 addresses fell from 2.9
to 1.5 a second, and pairs of 5,000-rule edits from 3.2 to 1.1. When no small edit has come for a second, a write carries 16 parts
instead of 2. No other sizes were tried.

Later the other jobs paused for a few minutes. These runs have the final code and etcd on disk, and none had a takeover:

| Load | Alone | Beside | Load | Alone | Beside |
| --- | --- | --- | --- | --- | --- |
| `admin_state_up` | 10.9 | 15.7 | rollback | 15.9 | 29.1 |
| diff and addresses, all through a standby | 11.0 | 18.3 | project deletion | 24.1 | 26.9 |
| all at once | 10.2 | 21.3 | diff | 19.8 | 31.5 |
| 5,000 rules | 7.1 | 11.8 | dry runs | 12.9 | 14.1 |
| 200,000 addresses | 18.1 | 13.5 | transactions, 127 a second | 20.2 | 19.5 |
| sorted list | 15.0 | 16.3 | port filter, machine saturated again | 134 | 97 |

Just before, at a load average of 30 to 40: `admin_state_up` 33 and 105; through a standby 1,319 and 151; the port filter on tmpfs
7.9 and 18.9. `heavy-tenants.json` with `bulk_address_edits` and `bulk_rule_edits` measures enforcement at the switches: p99 4.1 ms
alone and 11.3 ms beside them, and 508 and 816 ms in a run during such stalls.

| Tried with all loads at once, etcd on tmpfs | Alone | Beside | Ratio |
| --- | --- | --- | --- |
| unchanged | 26.5 | 79.4 | 3.0 |
| **failed:** pool threads yield the core every 32 accesses, so that they are seldom preempted with the mutex | 21.6 | 74.0 | 3.4 |
| **failed:** one part in each write; the machine was quieter | 5.4 | 16.8 | 3.1 |

**Open.** All loads at once, the port filter and enforcement beside bulk edits miss the target of 2x. No profile was taken. One suspect is that etcd is never idle during
uploads. The commit of a large write also still visits each changed resource once, to fill in the epoch, and updates placements there.

## Deleting more than one epoch holds

`group_deletions` got a 413 for the group that 99,000 rules name. The history row holds every deleted rule, and a row is limited to
4 MiB, or about 20,000 rules. Rules or subnets with many tags, and address groups above the default quota, hit the same limit.

| Option | Assessment |
| --- | --- |
| one epoch without history | The record still grows with the quota, and the deletion could not be rolled back. Not built. |
| always delete in bounded steps | A deletion that used to be one epoch would become several, and a rollback to the epoch before the response's would restore only a part. Not built. |
| try one epoch, and take steps of 2 MiB after a 413 | Chosen. Only requests that used to fail change; the cost is the failed attempt. |

Each step commits before the next is queued, so other writes come in between, and one of them can attach a port to the group. Deny
rules therefore go last, and any error after the first step is a 503, because a 4xx promises no effect. Only the last step stores the
idempotency key, and only the first checks `If-Match`.

In one run of `group_deletions` at a load average of 70, that group's deletion took 8.7 s. The neighbours lost no packet, and their
enforcement p99 was 47 ms, against 35 ms before the load.
