# A query did not wait for a host that had just answered

**Found by.** An end-to-end test that failed once.

**Symptom.** Just after a pause, one listing had the host's answer and the next named it as unanswered: 4 of 16 runs on
a busy machine.

**Cause.** Only a report made a host reachable, and a query ends when every reachable host has answered.

**Fix.** An answer counts too.

**Test.** `AnAnswerShowsThatItsHostIsReachable` in `src/control/relay/query_routing_test.cc`.
