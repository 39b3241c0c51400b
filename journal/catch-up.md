# Catching up by scope

## Problem

A relay kept a scope's deltas only as long as the log's 65,536 records, which is 22 s at 3,000 edits/s, and a relay that had loaded a snapshot had none.
A switch that lacked a single epoch then got the snapshot of every scope. When all relays restarted under 2,000 hosts they sent 2.6 GB, and the last host was fenced for 11 s.

## Options

| Option | Outcome |
| --- | --- |
| keep the log by time | 10 minutes are 1.8 million records, and most of a record is rows that no switch reads. Not built. |
| send only each scope's last-change epoch with a snapshot | enough for quiet scopes, but the largest tenant is never quiet. Not built alone. |
| **keep a scope's deltas while they are smaller than its snapshot** | memory follows the policy, not the edit rate, and a switch gets the smaller form |
| **send the last 16,384 epochs' deltas, and every scope's last change, with a snapshot** | all of a scope's deltas would double the snapshot that a starting relay waits for |

**Verifying an old position.** Full snapshots had also repaired a switch whose history etcd had lost. Deltas would not. So a replica keeps 8 bytes of
the hash of each of the last 2 million epochs, and a switch that matches none gets every snapshot. Before, such a switch kept its unchanged scopes unless its relay had restarted.
A relay uses a snapshot's history only if its own previous head is in it.

**A deleted scope.** Its history was forgotten, so if its number came back, a switch that still held it got the new deltas on top of the old content.
`ScopeThatWasDeletedAndCreatedAgainLosesItsOldContent` covers that.

## Resuming a preload

Relays export a snapshot at different epochs, so byte offsets mean nothing to the next one. A resume point is an export cursor and an epoch instead. The next relay sends the
deltas since that epoch, and its cached snapshot from the slice that has the cursor. Every change assigns or deletes by key, so repeated items do no harm. The switch offers only a point up to its own
position: later bytes could be from epochs that the next relay lacks. A single delta cannot be resumed, nor can the one update of a switch that has no policy.

## What each change gained

Single runs of `bench/region.py --hosts 2000 --threads 2` on 4 cores of a busy machine. The changes were measured together, so the counts show the kept deltas and the
snapshot's history, and the times also the faster export.

| Event | 0.3.0 | After |
| --- | --- | --- |
| all relays restart at 0.5 s: to 1,320 hosts | 1,750 MB, 43,619 snapshots, fenced until 11.9 s | 27 MB, no snapshot, fenced until 2.3 s |
| a cold start: snapshots, and the end of fencing | 66,356, 15 s | none, 12.7 s |
| a cold start: the first acknowledgement | 6.7 s | 10.5 and 12.9 s, under more load. Whether that is a regression is open. |
| 680 hosts return after 180,000 edits | 780 MB, 21,368 snapshots, fenced for 2.0 s | not measured since the fix below |

## Wrong guesses

- The first version appended a switch's missing deltas one by one, about 30,000 for each of 680 hosts. The relays then used 2.2 cores, 1,200 *other* hosts were fenced, and 567 had not
  returned after 6 s: worse than the snapshots. A scope's deltas are now also one Cord, of which a switch gets a range.
- We took the transfer for the reason that a relay starts slowly. Its source also listed and sorted all scopes for every 64 KiB that it exported, and a young cluster's relay replayed the whole log with its rows,
  which took 10 s for 20,000 epochs. It now makes one pass, and sends a snapshot instead of over 16 MiB of log.

## A cold start

The three controllers each replay the log since the policy checkpoint on one thread, and the profile is flat: the largest entries are 6% in `memmove` and 7% in the resource index. Building the relays' policy
from the catalog then stalls that thread for 1.4 s at 90,000 ports. The sequencer's profile at 3,000 edits/s is as flat, with no function above 3%. Its one cost that grew with the number of projects, a linear walk
through a B-tree in each checkpoint step, is now a bisection. Neither target is met. What remains is to replay projects in parallel, and to build the policy on the worker thread.

## At 10,000 hosts

[The manual](../docs/performance.md#control-plane) has one run of 2af0a120 beside 0.3.0. The cold start had not become slower: 18 s against 20, after which 0.3.0 left 9,311 hosts fenced at 30 s. The changes below came later, and were measured only on four cores of a busy machine, or not at all.

**A returning zone** raised the other hosts' p99 from 13 to 83 ms. A relay built all first updates of its 670 returning switches in the queue of ordinary updates, where each counted as one. A switch that lacks over
8,192 epochs now gets its update in the snapshots' queue, one in each turn. That is a reading of the code, and its gain has not been measured.

**Loading a controller** took 10.5 s for a store of 350,000 ports, all on one thread: 39% for the checkpoint's rows, half of that for their indexes; 20% for exporting the policy; 19% for building the relays' copy of it; 10% for the log.

| Change | Result |
| --- | --- |
| **failed:** transparent huge pages | The user time stayed at 9 s, and faulting them in took 11 s more. |
| subscriptions and placements are indexed in sorted order | a relay restarts in 1.7, 1.9, 1.6 s instead of 2.9, 2.2, 2.4 |
| that, with the indexes built on the worker thread beside the export, and rows prefetched in batches | a standby restarts in 6.1, 6.3, 6.9 s instead of 11.5, 10.5, 12.9 |

One whole cold start then took 13.4 s, with three controllers and three relays on the four cores: 1.2 s for etcd, 8 for the controllers, and 4 for the relays' snapshot. The target of 10 s is still missed.
What remains is to export on several threads, and to let the relays load while the controller replays the log. In both starts of all relays that we watched, a standby replaced the controller while it served their snapshots.
The cause was not traced; the last step of `LogServer::ContinueSnapshot` visits all scopes in one turn.

**The sequencer** needs about 105 us for a rule with 30,000 projects, against 50 with 200, so it saturates at 9,000 edits/s. The profile is cache misses spread over some forty lookups: the catalog is two thirds of the thread,
checkpoints 7%, and no function has over 6%. Huge pages did nothing for the same lookups in the load. The target of 0.2 of a thread at 3,000 edits/s needs a third of that time, which only executing projects on several threads would give. That was not built.

## A second profile

With 460,000 ports, a policy checkpoint of 167 MB and 60,000 later edits, two cold starts took 17 and 18 s on five busy cores. The phases are serial:

| Phase | Time, s | Most of it |
| --- | --- | --- |
| etcd starts, and the controllers read the checkpoint | 4.5 | parsing rows, and the log that was written beside the checkpoint |
| exporting the policy and building the relays' copy, beside the indexes | 4 to 5 | 2.7 s and 1.3 s of CPU time on one thread, 3.3 s on the other |
| replaying the log | 3.5 | `Catalog::Apply` |
| the relays' snapshot | 4.7 | exporting it, parsing it, and loading it on each relay's thread |

The takeover in the last phase is [traced and gone](relay-overload.md#binding-a-regions-ports), and a relay no longer decodes the snapshot into messages first, which was a quarter of its time. One more start showed no gain:
the controllers load their history on the same cores meanwhile. It was not repeated on an idle machine.

At 3,000 edits/s and 10,000 hosts the sequencer used 0.38 of a core, on a machine where it also waited for one. The catalog was about 45% of that, the hosts' reports 12%, checkpoints 8% and routing 6%.
So the target of 0.2 would need everything but the catalog to be free.
