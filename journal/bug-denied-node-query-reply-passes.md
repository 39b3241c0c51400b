# Replies to a denied node information query pass (open)

**Found by.** An independent tester (a model).

**Symptom.** With query code 1 or 2, and rules that allow the reply's type, all replies but the first were delivered.

**Cause.** `InferQueryCode` skips blocked entries, so the reply counts as unsolicited.

**Fix.** Not attempted yet.

**Test.** `test_replies_to_a_denied_node_information_query_stay_blocked`, expected to fail.
