# `delete-connections` ran twice

**Found by** an independent tester (a model).

**How it showed.** A repeat with the same `Idempotency-Key`, or the CLI's copy at a paused controller, deleted connections that had opened
after the command's success.

**Cause.** The call is an extension of the sequencer, and those ran before any lookup of a key.

**Fix.** `Sequencer::RunOnce` looks the key up through the log, runs the deletion, and stores its response or refusal before it answers.
A copy that arrives meanwhile gets 503, and is repeated. A deletion that a failover interrupted has no stored response, so its
retry completes it. A failover no longer reports an unkeyed deletion as not executed, which made the standby repeat it.
A controller that is paused after its lookup could still send the deletion late, so the query names its head, and a relay that has a
later record drops it.

**Cost.** A keyed deletion takes an epoch and two more commits. While etcd is full it still deletes, but answers 507.

**Test.** `test_repeated_deletion_spares_newer_connections`, `test_refused_deletion_stays_refused`, `ExtensionTest.AFailoverDoesNotDenyAnEffect`,
`QueryRoutingTest.AFencedQueryOfAControllerThatIsBehindReachesNoSwitch`.
