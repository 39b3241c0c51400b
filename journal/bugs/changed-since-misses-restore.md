# `changed_since` missed what a restore had reverted

**Found by** an independent tester (a model), as a lead.

**Symptom.** A client that polled with `changed_since` kept the discarded version of a group or port.

**Cause.** A restored resource had the backup's `updated_at`.

**Fix.** A resource that differs from the live one, or has none, gets the time of the restore. If the live catalog may lack acknowledged edits, every resource gets it.

**Cost.** The restore parses each resource once more. It uses the clock of its own machine, which is a controller's.

**Test.** `test_changed_since_lists_what_a_restore_reverts`. `test_recovery_is_refused_without_the_relays_log` now accepts a later `updated_at`.
