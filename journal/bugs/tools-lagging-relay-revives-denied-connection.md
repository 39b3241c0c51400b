# `restore` trusted one lagging relay

**Found by** an independent tester (a model).

**Symptom.** etcd and two relays were lost, and the third had missed a migration. The restore undid it and kept the connections, so stale entries passed a denied one.

**Cause.** Any source that was as new as the backup counted as current.

**Fix.** Connections are kept only with a proof: an etcd head that records no loss and that no relay or switch is ahead of, or a majority of relays that vote. Counting
answers would not do, because restarted relays copy the lagging one; they do not vote. Without a proof the newest bindings still apply, but connections end and `restore` says so.

**Cost.** Relays of 0.2.0 do not report whether they vote, so a restore after the loss of etcd ends connections until a majority are upgraded.

**Test.** `test_restore_revives_no_entry_of_a_switch_that_missed_a_migration[True]`.
