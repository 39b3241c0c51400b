# Replies to a denied node information query passed

**Found by.** An independent tester (a model).

**Symptom.** With query code 1 or 2, and rules that allow the reply's type, all replies but the first were delivered.

**Cause.** The inference of the query's code skipped blocked entries, so the reply counted as unsolicited.

**Fix.** `FindQueryEntry` revalidates the entries of all three codes, and takes the latest allowed one, or else a blocked
one. `trace`, which inferred no code at all, uses it too.

A twin: if only the querying end retained the blocked entry, the replying switch took the reply for a flow of its own. The
receiver now looks for the query's entry before it delivers such a reply.

**Cost.** One comparison for each inbound packet. Unsolicited replies always take the slow path.

**Tests.** `test_replies_to_a_denied_node_information_query_stay_blocked`, and `IcmpQueryTest`.
