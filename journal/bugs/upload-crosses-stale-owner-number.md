# An upload moved a standby's connection to the previous owner

**Found by** an independent tester (a model), in [the fix for a failback after an upgrade](failback-diverts-connection-after-upgrade.md).

**Symptom.** Once the standby's sequence numbers came within 16 MiB of the preferred owner's stale entry, the server's segments went to the preferred owner.

**Cause.** Both entries matched, and the preferred owner won the tie.

**Fix.** Among matching entries, the nearest by both of the segment's numbers wins. The acknowledgement alone would divert those that pass the stale number.

**Failed attempt.** Preferring the latest `last_seen` passed the tester's script, but diverted a connection that had been idle since the failback. By reading, a changed verdict sets that time too.

**Cost.** A few instructions, on the slow path of a tuple with several entries.

**Test.** `test_a_connection_keeps_its_owner_near_a_previous_owners_numbers`, which failed without the fix.
