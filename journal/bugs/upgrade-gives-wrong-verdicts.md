# Wrong verdicts after the upgrade from 0.1.0

**Found by** the [audit](../audit.md), whose upgrade workload had then been reduced: no stray SYNs on migrating pairs, no deletions and no
simultaneous opens in the first 40 s. It sends all three from the start again.

| Upgrade from | Seed, seconds | Result |
| --- | --- | --- |
| 0.2.0 | 503, 90 | passed |
| 0.1.0 | 801, 100 | 8 deletions got 400, 5 SYN-ACKs of simultaneous opens were lost, and 2 connections passed 722 denied packets |

Every violation of the second run began at least 5 s before a switch was upgraded. 0.1.0 has no deletion, drops the second SYN-ACK, and reverses a
connection after a stray SYN and a migration. The checker excuses none of this, so that run fails.

## A port that migrates during the upgrade

**Symptom.** Its entries were lost in three cases, and two previous hosts' entries could disagree in a fourth. These were found by reading.

| Case | Cause | Fix |
| --- | --- | --- |
| The old host applies the migration before it stops, and the new host is already upgraded. | The file was imported as a replica only if it was older than the binding. | It is imported whenever the new host will read this listing. |
| The port leaves and returns while its switch is stopped. | The binding was newer than the file. | The host's own listing decides. |
| The port leaves while its import waits for a host that still runs 0.1.0. | The pending entries were dropped with the port. | They become its replica. |
| A tuple is reversed between two migrations within 30 s. | 0.1.0 keeps a departed port's entries that long, and the first copy read won. | The later admission wins. Each host admitted while it had the port, so the epochs are ordered. |

**Cost.** One comparison for each merged record. **Tests.** `ImportTest`.

## A connection that 0.1.0 has reversed

This cannot be repaired. In the state files of the failing run, both ends of each such connection had the reversed entry as their primary, and for one of
the two no file had the true entry at all. The entry is marked as inferred. But 0.1.0 writes the same entry for a true connection whose backup was made before
its SYN-ACK. Reversing or dropping inferred entries would end those connections, which work until the upgrade. So the import keeps what 0.1.0 enforced, and `delete-connections` removes it.
