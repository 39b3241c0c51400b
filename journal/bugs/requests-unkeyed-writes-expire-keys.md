# Writes without a key expired the clients' keys

**Found by** an independent tester (a model).

**How it showed.** After 30,000 ports were created without a key, a project's only key was gone within 63 s, and its retry
restored a revoked rule.

**Cause.** Generated keys shared the size limits of the clients' keys, including the burst limits past which keyed writes get 429.

**Fix.** A generated key's row has the wall time -1. Such rows have their own queues and limits.

**Cost.** Up to 64 MiB more in a burst. Past 32 MiB a minute in one project, or 64 MiB in all, writes run without a generated key.
A 0.2.0 controller treats both kinds alike, so until it is upgraded it may still lose a key that is over a minute old.

**Rejected.** A row type of its own: a 0.2.0 controller that takes over would not find the key, and would run the write twice.

**Test.** `RetentionTest.GeneratedKeysNeitherBlockNorExpireAClientsKeys`,
`RetentionTest.DeferredHistoryKeepsAClientsKeyThatPrecedesAnExpiredGeneratedKey`.
