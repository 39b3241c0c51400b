# A network update that the controller had finished ran again

**Found by** an independent tester (a model), in [an earlier fix](bug-interrupted-network-update-never-finishes.md).

**Symptom.** The controller finished an interrupted `admin_state_up=true`, and the operator then disabled the network. The client's retry, under its key, enabled it again.

**Cause.** Only a request's last step stores its key, and the controller's own steps have none.

**Fix.** The first step stores a mark under the key. A marked request may continue its change or find it done, but gets a 503 after an opposite one.

**Cost.** One lookup for each keyed `PUT`. Such a retry still sets the body's other fields again, unless it has an `If-Match`.

**Test.** `LargeNetworkTest.ARetryOfAFinishedUpdateDoesNotUndoALaterOne`.
