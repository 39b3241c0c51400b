# A command that exited with 1 committed later

**Found by** an independent tester (a model).

**How it showed.** `rule add` reached a controller as it was paused, went to the next one, got 409 and exited with 1. When the first controller
resumed, its copy restored the rule, which had been revoked meanwhile.

**Cause.** As in [control-refused-write-applies-later.md](control-refused-write-applies-later.md). The CLI also forgot its unanswered copies.

**Fix.** The stored refusal answers the late copy. The CLI counts the copies that got a 5xx or no response, and then exits with 3 for any
failure that is not a final refusal. That includes a 507, whose record may still commit.

**Cost.** A write that gets 507 exits with 3, not 1.

**Test.** `IdempotencyTest.ALateCopyOfARefusedWriteIsRefusedToo`; `test_exit_code_1_means_that_no_attempt_had_an_effect`.
