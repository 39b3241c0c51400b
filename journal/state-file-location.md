# Where the state file lives

This is the design of release 0.1.0. [shared-segment.md](shared-segment.md) replaced it.

## Problem

The connection table is a shared mapping of a file. On a disk, writeback write-protects each dirty page, and the next store to
it faults into the file system, which may wait for its journal. A switch with 250,000 entries delayed packets by up to 48 ms
on an idle machine. The manual said to use tmpfs, which left the default wrong.

The table must survive a kill. It need not survive a power loss, which ends the VMs too. But `state_dir` must keep deciding
what a switch remembers: emptying it is a wipe, and a saved copy brings the old state back.

## Options

| Option | Result |
| --- | --- |
| Turn writeback off for the file | No unprivileged call does that. |
| Private memory, copied to the file by another thread | Not built. A kill loses the newest entries, and killing every switch at once must lose none. |
| A memfd that a second process holds | Not built. It doubles the processes, and a service manager kills both. |
| A file in `/dev/shm`, named by a token in `state_dir` | Not built. A copy of `state_dir` would hold only the token, and 0.1.0 could not follow it after a rollback. |
| A file in `/dev/shm`, behind a symbolic link in `state_dir` | Chosen. Tools that follow links copy, damage and restore it as before. |

Tools that do not follow links need care: `cp -a` copies only the link, and `std::filesystem::relative` resolves it. The
benchmark's and the audit's "old files" faults used those two, and would have stopped bringing old files back.

The file's name is a hash of the path and the switch's identity. A random name would have leaked a file at every wipe. A link
that leads anywhere else is read and never mapped, because it may be a copy of a running switch's link.

Deleting a killed switch's `state_dir` still leaves its file. A back link lets any later switch find such orphans. One scan a
minute is allowed on a machine, or 2,000 starting switches would each read 2,000 links.

## Measurements

`bench/datapath/run.py --suites writeback`: 250,000 entries at 500,000 packets/s for 4 s, with the file synced each second.
Two alternating runs on a machine with a load average of about 40:

| The file is | Page faults | Longest delay, ms | The same without syncs, ms |
| --- | --- | --- | --- |
| on ext4 | 11,870; 15,680 | 80; 57 | 6.6; 17 |
| in `/dev/shm` | 3; 17 | 2.8; 14 | 4.5; 13 |

Three earlier pairs, before faults were counted, gave 25, 59 and 46 ms against 28, 15 and 34, with 24 to 44 ms in the runs without
syncs. Latency alone showed nothing there.

## Costs

- A clean stop copies the table into `state_dir`, and the next start copies it back. With 250,000 entries (39 MB) `node stop` took
  70 to 75 ms, against 10 to 13 for a kill, and the start 80 to 111 ms against 65 to 84.
- `fallocate` on tmpfs takes memory at once, including the column that only IPv6 touches. So an IPv4 entry takes 128 bytes and its
  index, where the page cache held 104. Leaving holes would save that, but a full `/dev/shm` would then raise SIGBUS.
- `MADV_POPULATE_WRITE` on a new segment gained nothing: 44 to 45 us a segment, against 43 to 47 with 13 faults.

Linux 6.1's `shmem_fallocate` returns `EINTR` for any pending signal. The first version took that for a full disk and deleted
the file, so the delivery timer could have cost a switch on tmpfs its table. It now retries.

## Other disk I/O on the forwarding thread

The policy cache was already written on the storage thread. The log was not, and now is. A reload on SIGHUP reads its keys
and certificates on a temporary thread.
