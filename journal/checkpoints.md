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
