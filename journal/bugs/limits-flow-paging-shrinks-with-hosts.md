# `flows --follow` could not keep up with one busy host among many

**Found by** an independent tester (a model).

**Symptom.** With 100 hosts it read 500 of a host's 2,000 records a second. Records that were evicted meanwhile were lost without a warning.

**Cause.** A forward page was divided equally among all hosts, whether or not they had records.

**Fix.** Further rounds of [`fan_out.h`](../../src/control/inspection/fan_out.h) give the rest of the page to the hosts that have more. A switch also
reports that it has evicted records after the cursor, and `--follow` warns.

**What remains.** A switch forgets its evictions when it restarts. A search still reads a whole file, of at most 4 MiB, for each page.

**Tests.** `test_answers_equal_the_union_of_all_hosts`, and `LogWriterTest.ForwardSearchReportsRecordsThatWereEvictedUnread`.
