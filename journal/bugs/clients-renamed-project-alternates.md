# After a rename in Keystone, reads renamed the project back and forth

**Found by** an independent tester (a model).

**How it showed.** Two readers, who had logged in before and after the rename, took turns. 200 reads committed 199 edits, and left the old name.

**Cause.** The project took the name of whichever token came last. Both the controller's cache and Keystone's keep a token's old name.

**Fix.** The project's row stores the `name_version` of the token that supplied its name: the time of its issue, and then of its validation, because Fernet tokens have whole seconds. Only a token with that or a later version renames it.

**Rejected.** Keeping the version in memory, which a failover loses. Comparing with the project's `updated_at`, which is from another clock.

**Test.** `test_project_appears_once_on_its_first_use`.
