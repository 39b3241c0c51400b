# `connections` and `delete-connections` matched nothing by a public address or SNAT port

**Found by** an independent tester (a model).

**Symptom.** `--address` with a floating IP or SNAT address, and `--l4-port` with a SNAT port, found 0 connections, although the listing showed them.

**Cause.** `ConnectionMatcher` compared only the private tuple.

**Fix.** It also compares the public end, as the flow log's filter does.

**Tests.** `test_inspection_shows_and_ends_connections_with_the_outside`.
