# One stopped leaf kept new hosts and relays from joining

**Found by.** An independent tester (a model).

**Symptom.** The operator's `up` timed out without registering anything. Any stopped control-plane node did the same.

**Cause.** It waited for every such node first.

**Fix.** In a deployment it registers as soon as one controller is healthy, and again once every node answers, for
relays that started late. The bootstrap markers no longer wait for relays and leaves. They still wait for every etcd
member, which may not have received its directory yet.

**Test.** `test_nodes_join_a_deployment_beside_stopped_ones` in `tests/e2e/test_operator_commands.py`.
