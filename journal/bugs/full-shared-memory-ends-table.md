# A full /dev/shm cost a switch its table at once

**Symptom.** Another program filled `/dev/shm`, and the switch was then killed. It lost the rest of a fragmented datagram, or reordered packets after a migration.
With the file system only 60% full, a cut-off switch lost a large update, and its new ports stalled.

**Cause.** Every page was allocated when it was first needed, so the first fragment's row moved the whole table to private memory. And the update log took no
room at all from a file system that was over half full.

**Fix.** The segment allocates 1 MiB past its end, with `FALLOC_FL_KEEP_SIZE`, and refills that once a second, off the packet path. If a freed page cannot be allocated again,
the table grows into the reserve instead. The log may also take an eighth of the free space, divided by the machine's switches, however full the file system is. It shrinks
when half of that allowance is gone.

**Cost.** 2 GiB for 2,000 switches on one machine, by arithmetic, and never over an eighth of the file system.

| Not chosen, by reasoning | Why not |
| --- | --- |
| Reserving the maximum of the rows (16 MiB) and the log (64 MiB) | 156 GiB for 2,000 switches |
| A reserve for each kind of page | Any other kind's next page would still end the table, and those pages with it. |
| A ballast file that is freed on demand | The program that fills the file system can take that room first. |

**Limit.** A table that outgrows the reserve while `/dev/shm` stays full still moves to private memory, and reports that.

**Test.** `tests/e2e/recovery/test_full_shared_memory.py`. Its three tests were expected to fail with 0.3.0.
