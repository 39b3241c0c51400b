# A switch in a container deleted the tables of stopped switches

**Found by** an independent tester (a model).

**Symptom.** A cluster in a mount namespace with the machine's `/dev/shm` removed all segments of another, stopped cluster within two minutes.

**Cause.** Every switch scanned the user's segments, and removed those whose token it could not read twice.

**Fix.** The scan is gone. A segment is removed only by `down --drop-connections`, by the removal of its switch, or by a reboot.
A machine's `up` or `down` now also removes the segment of a switch that has left the deployment.

**Other options.** Recording the mount namespace, or a handle of the directory, cannot prove a deletion: a move to another file system is
a copy and a deletion. Nor can an age, because downtime does not count toward any timeout.

**Cost.** The segments of a directory that is deleted after a plain `down` stay until the machine reboots.

**Tests.** `test_switch_keeps_the_table_of_a_state_directory_that_it_cannot_see`.
