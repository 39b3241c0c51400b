# A network update that the controller had finished ran again

**Found by** an independent tester (a model), in [an earlier fix](interrupted-network-update-never-finishes.md).

**Symptom.** The controller finished an interrupted `admin_state_up=true`, and the operator then disabled the network. The client's retry, under its key, enabled it again.

**Cause.** Only a request's last step stores its key, and the controller's own steps have none.

**Fix.** The controller's last step stores its result under the interrupted request's key, so the retry is replayed. If an opposite request comes first, the retry gets a 503:
the first step stores a mark under the key. The mark alone, which was the first attempt, also gave the 503 for a finished change.

**Cost.** One lookup for each keyed `PUT`. That replay ignores `fields`.

**Test.** `LargeNetworkTest.ARetryOfAnInterruptedUpdateDoesNotUndoALaterOne`.
