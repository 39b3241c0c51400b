# Replies to a denied ICMP query pass during a restore (open)

**Found by.** An independent tester (a model).

**Symptom.** After a wipe, with rules that allow the reply's type, replies were delivered until the query's entry
returned.

**Cause.** `IsUnsolicitedReply` does not wait for the restore of the query's key.

**Fix.** Not attempted yet.

**Test.** `test_replies_to_a_denied_icmp_query_stay_blocked_after_a_wipe`, expected to fail.
