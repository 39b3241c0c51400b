# A former owner's connection stalls after its migration while a later owner's switch is down (open)

**Found by** an independent tester (a model).

**Symptom.** A virtual IP with a floating IP was claimed by A, B and C, and A kept an outside connection. With B's switch down, A migrated or was wiped. The client's segments were dropped until A's VM sent.

**Cause.** A restored entry has no sequence numbers, and `OwnerLocator` probes only the active owner's VM for them.

**Not tried.** Probing in `AnswerQuery` too.

**Test.** `floating-ip-former-owner-not-probed` in tests/open_bugs.
