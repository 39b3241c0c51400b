# A removed etcd member of 0.3.0 rejoined and voted

**Found by** an independent tester (a model).

**Symptom.** Its machine was down during the upgrade. When it returned, it joined, was removed, and joined again, 7 to 16 times in 30 s.

**Cause.** Only the joining member read `removed/NODE`, and 0.3.0 does not know that key.

**Fix.** etcd [refuses its certificate](etcd-accepts-removed-certificates.md) on both ports.

**Test.** `test_etcd_refuses_every_certificate_of_a_removed_node`. The script that showed the bug with 0.3.0 passes too.
