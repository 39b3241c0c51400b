# Removals in quick succession took every controller

**Found by** an independent tester (a model).

**Symptom.** Three `DELETE /v1/control-plane/controller-N` within 0.5 s all got 202, and no controller ran again. All three etcd members got 202 too. A name that did not exist yet got 204, and the next `node add` made a node that never served.

**Cause.** The check counted every node that answered, also one whose removal had just been accepted, and the key was written unconditionally.

**Fix.** The check reads `removed/` and does not count those nodes as working. The put compares that no key of the range is newer than the read, and the request starts again if one is. A leaving member still counts as a voter, because the order in which two leave is unknown.
An unknown name gets 404. `node remove` sends the node's peer address, so that it can still remove a node which the controllers have not learnt of.

**Tests.** `test_removals_in_quick_succession_leave_one_node` and `test_an_unused_name_cannot_be_removed`.
