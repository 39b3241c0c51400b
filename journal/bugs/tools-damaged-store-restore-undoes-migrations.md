# A restore over a damaged store undid concurrent migrations

**Found by** an independent tester (a model).

**Symptom.** Ports that migrated while `restore` ran were bound to their previous host again.

**Cause.** It watched for changes by reading the log, which it could not do in a damaged store.

**Fix.** It first [fences the controllers](operator-restore-livelocks-under-edits.md), and then waits until a relay has the epoch of the head, because the controller may still acknowledge
what it wrote just before.

**Cost.** Up to 3 s, if no relay gets that epoch. Connections then end.

**Test.** `test_restore_over_a_damaged_store_keeps_concurrent_migrations`.
