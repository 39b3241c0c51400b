# `flows` omitted records from the middle of its output

**Found by** an independent tester (a model).

**Symptom.** On 4 hosts, `flows --limit 1000` gave 501 of the newest 1,000 records and 499 older ones.

**Cause.** Each host was asked once for its share of the limit, and the answers were merged as if each were complete. `drops` did the same, and a
search that ran out of time left the same gap.

**Fix.** [`fan_out.h`](../../src/control/inspection/fan_out.h) asks a host again while its unread records can belong to the result, with a growing
limit, and names a host that still has some after 16 rounds or 4 s. A backward search says what it has covered and continues from there; a switch of
0.4.0 repeats it with the higher limit.

**Rejected.** Cutting the result at the gap, which returns fewer records than the limit. Asking every host for the whole limit, which is 2 million
records at 2,000 hosts.

**Cost.** More rounds when the records are on few hosts.

**Tests.** `test_answers_equal_the_union_of_all_hosts`, and `LogWriterTest.BackwardSearchContinuesWhereItEnded`.
