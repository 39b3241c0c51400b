# `rule add` matched an ID as a name

**Found by** an independent tester (a model).

**Symptom.** Given the ID of a group that did not exist, it used the project's group that had this ID as its name. The same held for a remote group.

**Cause.** It shares its lookup with policy files, where `export` names some groups after their IDs.

**Fix.** The command refuses an ID that resolves to another one.

**Cost.** None.

**Test.** `test_rule_add_does_not_select_a_group_named_after_a_missing_id`.
