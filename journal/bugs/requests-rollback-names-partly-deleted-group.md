# A rollback restored a rule on the remainder of a shared group

**Found by** an independent tester (a model).

**How it showed.** A project restored its deny rule between two steps of the deletion of a shared blocklist. The rule denied only
the remainder, and the DELETE answered 409 after it had removed 131,072 members.

**Cause.** The rollback checked only that the group existed. The refusal of the next step was stored under the key, and the
router's repeat got it as a final answer. Two related defects: the first step took no exclusive lock on the group, so a rule could
name it meanwhile; and a rollback could reduce a group in use to its remainder.

**Fix.** Both rollbacks get a 409, and each step locks the group's ID. For a refused later step, a 503 is stored in place of the
refusal.

**Cost.** That key stays answered with 503, so the client needs a new one. Writes that read a shared group wait for a running step
of its deletion.

**Rejected.** Storing nothing: the repeat would run again, and get the same 409.

**Test.** `LargeRollbackTest.NoRuleNamesTheRemainderOfASharedGroup`,
`LargeDeletionTest.RefusalOfALaterStepIsNotReplayedAsAClientError`.
