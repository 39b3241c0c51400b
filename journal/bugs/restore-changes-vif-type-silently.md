# A restore changed `binding:vif_type` without a new revision

**Found by** an independent tester (a model).

**Symptom.** A bound port of 0.3.0 without a `udp_address` changed from `other` to `tap`, with the same `revision_number` and `updated_at`.

**Cause.** The restore published the link settings after it had updated the timestamps, on the assumption that no field shows them.

**Fix.** It publishes those of such ports first, with a new revision.

**Test.** `APortWhoseVifTypeChangesHasANewRevision`.
