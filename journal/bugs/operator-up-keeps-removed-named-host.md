# After a disaster recovery, `up` kept a removed gateway or named host

**Found by.** An independent tester (a model).

**Symptom.** If its address had been reused, every `up` failed with 409 and registered no host.

**Cause.** `up` recognized a removed host only by the pattern `host-N`, and did not list gateways.

**Fix.** It also takes `gateway-N`, the directory's record of removed nodes, and any silent, unlisted host that has a listed node's address. A reused name gets the address of its new holder.

**Test.** `test_up_unregisters_a_removed_node_after_a_recovery`.
