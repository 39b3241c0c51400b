# A Latin-1 `Host` header ended every controller

**Found by** an independent tester (a model).

**How it showed.** A project created an application credential with `Host: caf\xe9.example` and an `Idempotency-Key`. The active controller
exited, and a standby sent the request to each successor in turn.

**Cause.** The header went unchecked into the links of the stored JSON, which was parsed again to add the secret. `Job` rethrew every
exception but `ApiError`, and nothing caught it.

**Fix.** `Host` must be a URL authority, or the request gets a 400. Any exception in a job, in an extension or in a later step of an
inspection now fails that request alone, with a 500 and a log line, and its edit is undone. A standby does not repeat a 500.

**Cost.** None. The tests' and fuzzer's catalog treats a 500 as a violation, so it hides nothing from them.

**Test.** `IdempotencyTest.AnInvalidHostHeaderIsRefusedBeforeItIsStored`, `IdempotencyTest.AnUnexpectedExceptionFailsOnlyItsRequestAndStoresNothing`,
`ExtensionTest.AnExceptionFailsOnlyItsRequest`.
