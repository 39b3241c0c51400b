# The switch's policy cache and state directory

## The cache is a log with chained checksums

A switch that restarts while cut off needs some whole epoch of its policy; which one hardly matters, since leases decide
what may be acted on. So the cache is never synced and may lag, but it must never describe a policy that no epoch had.

With a checksum for each record, a failed append followed by a successful one would leave a valid file with a gap. Each
CRC therefore continues the previous one, and after a failed write the cache keeps the unwritten bytes and retries from the
same offset. The tests cut and corrupt the file at every byte and compare what loads with that epoch's real policy.

## Compaction reads the file, not the live policy

| Option | Cost |
| --- | --- |
| Export the live policy on the forwarding thread | Stalls packets for as long as the largest tenant takes. |
| Export it on another thread | Edits must wait, because the store allows no commit during a read. |
| Replay the file into a temporary store | Chosen. A second copy of the policy for a moment, but no shared state. |

One scope is replayed at a time, and one without new edits is copied as it is. At a start, a cache of 4 MiB or more is built on up to
eight threads, a scope each. Compaction starts when the
appended updates exceed a share of the base, and at least 64 KiB, because replaying them is part of the start-up time.

The share was one half on every host, and runs of 2,000 switches on one machine each stalled at the same point. Sampling the
threads' CPU time showed why: all 720 hosts of the largest tenant get the same updates, and compacted at once. The share now
lies between a quarter and the whole, by a hash of the host's name. `fleet-2000.json`, one run each on an idle machine:

| Commit | Storage threads | Memory added | Longest stall | Lost | Wide edits, p50 / p99 |
| --- | --- | --- | --- | --- | --- |
| `5e6ffbc`, one share | 5 to 11 cores from 12 to 20 s, about 70 CPU-seconds | 6 GB | 1,730 ms | 1 | 28 / 395 ms |
| `2a5db8b`, by host | 1 core at most | 1 GB | 389 ms | 0 | 25 / 196 ms |

The later commit has other changes, among them a state file without writeback. That was the other suspect, but at most 4 MB
were under writeback in any second of the first run.

With `forty-large-tenants.json` the cache has 93 MB, and the switch takes 350 MiB, or 466 MiB while it loads; 0.1.0 took 1,700 to 1,880 MiB.
From `node start` until the policy is loaded took 0.40, 0.40 and 0.37 s at a load average of 30 on 32 vCPUs, and 1.07, 0.93 and 1.03 s at 60.

## When the cache is written

The first version woke the storage thread for each update. An edit that touches 700 hosts then causes 1,400 wake-ups, and on
a machine that runs many switches they compete with the enforcement of the same edit. Now the job is queued without a
wake-up, and the first poll at least 100 ms later wakes the thread; a lease renewal causes one every 200 ms. An update that
changes one of the host's own ports is written at once. This was decided by counting wake-ups; its own effect on edit
latency was not measured.

## A full disk

A store to a mapped page that the file system cannot back raises SIGBUS, so blocks are allocated with `fallocate` before the
table uses them. Refusing to grow would refuse connections because of an unrelated process's logs. Instead the table continues
in anonymous memory, the file is deleted so that the next start restores from the backups, and `/healthz` says so.
On a copy-on-write file system `fallocate` does not cover later overwrites, and a full disk can still kill the switch.

## An invalid tail is removed, not overwritten

Appending used to continue at the end of the valid prefix and leave the rest of a longer invalid tail in the file. After
35,000 runs the fuzzer built a tail whose remainder continued the checksum of the appended record, and the next start
discarded the whole cache. Chance alone does that once in 2^32, but the remedy is small: the first append after an invalid
tail replaces the file.

## Writeback of the state file

The kernel writes a mapped file's dirty pages back every 30 s by default, and the next store to each page then faults. To see
the effect, the benchmark calls `fdatasync` on four switches' state files each second, with 250,000 entries and 0.5 Mpps spread
evenly over them. Two runs on an idle 32-core machine:

| | Forwarding p99.9 | Forwarding max | Lost | Edit p50 | Edit max |
| --- | --- | --- | --- | --- | --- |
| no writeback | 4.1, 5.5 ms | 8.9, 9.4 ms | 0 | 3.7, 3.5 ms | 18, 23 ms |
| each second | 46, 42 ms | 48, 44 ms | 0 | 4.3, 3.6 ms | 23, 12 ms |

The expected victim was etcd, and at this size it does not notice; many switches on etcd's disk were not measured. Forwarding does:
every writeback delays a busy switch's packets by up to 48 ms. That is about 5 us for each page of the table, which suggests
the sum of the faults and not one long wait.

This is not solved in the switch. A process cannot exempt a mapped file from writeback, and dirtying the pages again from another
thread would lose the race against traffic that touches all of them within milliseconds. Keeping the table in `/dev/shm` with only
its name in `state_dir` was rejected: copying or deleting `state_dir` would no longer copy or delete what the node remembers.
The remedy is to put a switch's `state_dir` on tmpfs, which has no writeback. Nothing in it has to survive a reboot.
