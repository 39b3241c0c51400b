# `up` did not complete an interrupted `node add`

**Found by** an independent tester (a model).

**Symptom.** After an interrupted `node add controller` or `node add etcd`, a local `up` exited with 0, but the other controllers did not know the new node.

**Cause.** Only `node add` restarted them.

**Fix.** The operator's `up` restarts each local controller whose lists differ from the directory's.

**Test.** `test_up_completes_an_interrupted_addition`.
