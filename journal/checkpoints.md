# Keeping etcd's size independent of history

## The problem

An edit is about 1.1 KB of log, with its history and idempotency rows. At 300 edits/s that fills etcd's default 2 GiB in
under two hours, and a controller's start-up would replay all of it.

## Options

1. **One etcd key for each catalog row, written behind the log.** A checkpoint then costs only the changed rows. Rejected
   without building it: a fleet has about a million rows, each edit dirties several, and etcd 3.4 walks every live key at
   each compaction, with a commit and a 10 ms sleep for each batch of them (mvcc/kvstore_compaction.go).
2. **A snapshot at one epoch.** Copying up to 400 MB on the sequencer thread would pause edits for longer than the takeover
   timeout; a standby could do it, but would need its own fencing.
3. **A fuzzy scan in chunks that ride on the log's writes (chosen).** Each write carries the next 16 KiB of rows, or twice
   its own log bytes if that is more, so the scan outruns the log at any rate. The loader overwrites the chunks with the row
   changes logged during the scan, so the catalog never sees a mixed state. The scan's cursor is in the head, and the same
   compare-and-swap fences it.

The chunks are now a quarter and half of those sizes, 4 KiB or the write's log bytes: see
[controller-throughput.md](controller-throughput.md). The figures below are from before that.

A checkpoint starts when the log has grown by the last one's size, so it at most doubles the bytes written.

The first version kept the 5 s delay before trimming in the controller's memory. The test that restarts the active
controller every five edits saw one checkpoint instead of several: each successor began the delay again, and no checkpoint
starts until the last is trimmed. A successor now trims at once.

## 5.1 million edits

80,000 ports in 800 projects, then `edit_load_bench --rate 4000 --projects 40` in 17 runs of 75 s, with one write
outstanding at a time. The load average on 32 cores was 30 to 137; there was no etcd election and no takeover after the first.

| Edits | Checkpoint | etcd file | etcd keys | etcd resident | Controller resident |
| --- | --- | --- | --- | --- | --- |
| 0.3 M | 125 MB | 544 MB | 7,091 | 1.9 GB | 519 MB |
| 0.9 M | 268 MB | 929 MB | 8,327 | 2.1 GB | 674 MB |
| 1.8 M | 364 MB | 1,358 MB | 8,707 | 2.7 GB | 799 MB |
| 3.0 M | 382 MB | 1,436 MB | 12,091 | 2.8 GB | 824 MB |
| 4.2 M | 374 MB | 1,436 MB | 21,020 | 2.5 GB | 824 MB |
| 5.1 M | 382 MB | 1,497 MB | 12,473 | 2.8 GB | 851 MB |

Everything levels off at 1.8 M edits. The level is set less by the policy than by the history and idempotency rows, which
the API lets grow to three times their usual 128 MiB during a sustained burst. etcd's resident size includes its mapped
file. Its pages are reused, so it is defragmented only at its quota.

At that size, with 313 MB of log to replay, a cold start took 16 s (etcd 1.9 s, checkpoint 9 s, log 5 s), against 2.3 s
with the ports alone. A wiped member voted again after 5.4 s, while edits paused for at most 194 ms. A backup took 24 s and
a restore 18 s, after which edits resumed in 5 s.

## 5.4 million edits, and a wrong 429

`bench/control_plane.py storage` repeats that run: every 300,000 edits come from 40 new projects. The load average was 25 to 90.

The first complete attempt, at 4,000 edits/s, was **not** flat, and from 3.9M edits on it refused up to 30% of a round with 429, for up to 18 s at a time. Expiry for
the total limit looked only at the largest project. That is a busy one, whose keys are all under a minute old, so the keys of projects that had stopped stayed for their whole hour and filled the
320 MiB. The run above had not shown it, because young keys could still expire then. Past that limit the oldest key of any project now expires before a write is refused.
An attempt before that ended at 2.7M edits, when a cold start outlasted the script's 30 s timeout.

At `fc52d5f`, at 6,000 edits/s, with no refusal and no retry:

| Edits | Checkpoint | etcd file | etcd resident | Controller resident | Relay resident |
| --- | --- | --- | --- | --- | --- |
| 0.3 M | 174 MB | 547 MB | 1.1 GB | 534 MB | 118 MB |
| 0.9 M | 332 MB | 1,284 MB | 2.2 GB | 828 MB | 131 MB |
| 1.8 M | 504 MB | 2,055 MB | 3.0 GB | 999 MB | 139 MB |
| 2.7 M | 532 MB | 2,407 MB | 3.6 GB | 1,050 MB | 149 MB |
| 3.6 M | 539 MB | 2,444 MB | 3.6 GB | 1,106 MB | 153 MB |
| 4.5 M | 547 MB | 2,513 MB | 3.5 GB | 1,095 MB | 153 MB |
| 5.4 M | 550 MB | 2,513 MB | 3.2 GB | 1,073 MB | 153 MB |

The second half added 3% to the checkpoint and 4% to the file. The level is half as high again as in the first run, because idempotency keys now have a burst limit of 320 MiB,
which a changing set of busy projects reaches. A cold start then took 34.6 s, with 619 MB of log, against 3.0 s with the ports alone; the first attempt had 23 s at 2.7M edits and 31 s at 5.1M. So start-up is
bounded, but after a sustained burst the retained rows decide it, not the policy.

### Where that start-up goes

One store after 2.7M edits (checkpoint 537 MB, log 878 MB) was started again and again, beside 22 busy simulator processes. etcd answers after 3 s.
A controller's main thread then works for about 16 s and waits for its reads for about 8 s; no function has over 8% of the profile. Two alternating runs each:

| Build | Until the first edit, s | CPU seconds of etcd; of the controllers |
| --- | --- | --- |
| unchanged | 27.2, 26.5 | 45, 45; 65, 64 |
| **failed:** a read is repeated at another member later, in proportion to the previous read's size | 26.7, 26.4 | 44, 43; 66, 65 |
| **failed:** that, and the rows that changed during the scan in a hash table instead of a B-tree | 27.3, 26.9 | 47, 44; 66, 66 |

I expected each 32 MB read to go to all three members after its 50 ms, and the string comparisons to be a fifth of the work. etcd's time did not move, and the
hash table had the same cache misses as the tree. Both were reverted. Reading ahead could save up to 8 s. The rest needs a store format in which a starting controller can skip the
history, and was not built, since the case needs a loss of every controller right after minutes at 20 times the usual rate.

### Reading ahead

A loading controller now keeps four reads outstanding, and repeats one at another member later, in proportion to the bytes ahead of it.
One store after 1.8M edits (checkpoint 417 MB, log 775 MB), alternating, at load average 70 to 80 on 32 cores:

| Reads outstanding | Until the first edit, s | Of that, etcd's start | CPU seconds of the main thread |
| --- | --- | --- | --- |
| 1 | 27.4, 29.4, 27.7 | 3.5, 3.6, 3.7 | 13, 15, 16 |
| 4 | 19.2, 19.9, 23.2 | 3.2, 4.1, 4.1 | 10, 14, 16 |

An earlier single run with one read took 21.6 s, with 10 CPU seconds, so the machine's noise is about as large as the gain. Less etcd's start and the
main thread's CPU time, the wait fell from 7 to 11 s to 2 to 6 s.

**The target of 5 s is missed**, and faster loading cannot reach it: etcd alone takes 3 to 4 s to open such a file. The design that would was [built later](#policy-checkpoints):

- Frequent checkpoints of the policy rows alone, which bound the log that must be replayed before the first edit.
- The 64-bit tags of the idempotency keys in those checkpoints. Every write of the CLI has a key, so without them no edit could run until the keys are
  loaded. With them, only a real retry would wait.
- History reads, expiry and full checkpoints suspended until the retained rows have been merged in.

### Stalls after a bulk load

Six runs of 30 s at 300 edits/s, each right after creating 27,000 ports, had slowest edits of 519, 77 and 1,051 ms with etcd on disk and 294, 485 and 40 ms
on tmpfs. The load average was 60 to 80, and another cluster on the same disk also stalled for 1 s during the third. So they do not show
whether a checkpoint or a compaction causes a stall, and the limit of 50 ms is not shown to hold.

## Policy checkpoints

| Option | Decision |
| --- | --- |
| parse on more threads | Not built. A controller's machine has 4 cores, and the bytes would still follow the history. |
| keys and sizes of the retained rows in the small checkpoint, values later | Not built. Expiry would work at once, but 1.5M keys are twice the policy. |
| history alone in one series of checkpoints, the policy in another | Not built. Backups, restores and version 1 stores would each need a second path. |
| **the full checkpoint as it is, and a policy checkpoint beside it** | Chosen. A store without one loads as before, so there is nothing to migrate. The policy's rows are written twice. |

The retained rows never change, and a project's expire oldest first. So the background load needs only one number for each project, the newest epoch
that the replayed log has expired, to avoid reviving a row. It inserts newest first, because a project's rows are a deque.

**Failed:** slowing the full scan while the policy scan runs, to save the sequencer's time. With large records the policy scan hardly pauses, and
the test with overlapping uploads no longer saw a second full checkpoint.

Each version wrote its own store: 80,000 ports, then six rounds of 50 s at 6,000 edits/s. The starts alternated, on tmpfs, at nice -10 and load average 66 to 90.

| Version | etcd's file | etcd has a leader, s | First edit, s | History loaded, s |
| --- | --- | --- | --- | --- |
| before | 2.46 GB | 5.9, 6.1, 4.3 | 14.2, 13.3, 21.2 | the same |
| compression and policy checkpoints | 0.63 GB | 1.9, 1.8, 5.0 | 4.5, 3.9, 6.5 | 21, 21, 29 |

Compression accounts for etcd's part, and the policy checkpoint of 36 MB for the rest: 2.6, 2.1 and 1.5 s instead of 8.3, 7.2 and 16.9. One start at load average 183, at
normal priority, took 8.6 s. While the history loaded, 300 edits/s had p99 44 and a maximum of 74 ms. On 63 machines, with a larger policy, the outage fell from 8.6 to 5.3 s, of which the load was 4.1.

Over half of the load is now the log since the policy checkpoint began, on one thread. The second scan costs the sequencer about 5% at 6,000 edits/s: 77, 95 and 92 us an edit against 74, 90 and 88, in simultaneous runs.
