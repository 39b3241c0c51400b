# Replies to a denied ICMP query passed during a restore

**Found by.** An independent tester (a model).

**Symptom.** After a wipe, with rules that allow the reply's type, replies were delivered until the query's entry
returned.

**Cause.** The switch took the lack of the query's entry as proof that the reply was unsolicited, although it had not
restored that key. For the same reason, replies to an allowed node information query were lost during a restore.

**Fix.** The reply waits until every holder has answered for the query's keys. It waits as a frame, because its own key
is not known yet, and only replies with the same tuple wait behind it.

**Cost.** After a wipe with a silent holder, unsolicited replies wait like new connections.

**Tests.** `test_replies_to_a_denied_icmp_query_stay_blocked_after_a_wipe`,
`IcmpQueryTest.RepliesToADeniedQueryStayBlockedDuringARestore` and `RepliesToAnAllowedQueryWaitForTheRestoreInOrder`.
