# A removed controller led for 0.5 s at each start

**Found by** an independent tester (a model).

**Symptom.** With the other controllers down, it took over and committed 4 to 47 edits before it stopped. One that still ran 0.3.0 never stopped.

**Cause.** Only a poll, first after 500 ms, read `removed/NODE`.

**Fix.** A takeover's transaction compares that key as absent. The other controllers execute no request from a link that a removed one opens, and tell it so. etcd [refuses its certificate](etcd-accepts-removed-certificates.md), which also covers 0.3.0.

**Rejected.** The comparison in every write: the removal of the active controller would fail its writes before it had handed over.

**Limit.** In a deployment, until the members' machines have their new directories, a removed controller of 0.3.0 can still lead.

**Test.** `test_a_removed_controller_does_not_fill_a_vacancy`.
