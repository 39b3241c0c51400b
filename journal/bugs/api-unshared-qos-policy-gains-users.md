# A QoS policy that had become private was given to another project's ports

**Found by** an independent tester (a model).

**Symptom.** A project created many ports with a shared policy while the operator cleared `shared`. Both succeeded.

**Cause.** The check for foreign users does not see a background write. That write holds a shared lock on the policy's ID, which only a create or delete took exclusively.

**Fix.** `RowStore::LockForUpdate` takes it also when an update clears `shared`. That covers the rollback to an epoch at which the policy was private.
No other resource can stop being shared.

**Test.** `JobTest.AQosPolicyStaysSharedWhileABackgroundWriteBindsIt`.
