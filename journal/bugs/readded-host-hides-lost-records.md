# A new switch with a removed host's name hid the loss of its records and counts

**Found by** an independent tester (a model).

**How it showed.** After `node remove compute-1` and `node add switch --host-id compute-1`, `flows` lacked the old records and named no host. `usage` and `rule-hits` hid lost counts in the same way.

**Cause.** The removal's marker was ignored whenever a host of that name answered, on the assumption that it still had its `state_dir`.

**Fix.** A switch reports the sequence of its oldest flow record, and the marker stays in force unless that is from before the removal. A marker of lost counts has the removal's time, and stays if the switch began to count after it.

**Cost.** Two fields in `proto/query.proto`. A switch of 0.4.0 is still taken to have its records. A host that was added again with its records is named once it has evicted all of those.

**Test.** `test_a_new_switch_with_a_removed_hosts_name_does_not_hide_its_losses`.
