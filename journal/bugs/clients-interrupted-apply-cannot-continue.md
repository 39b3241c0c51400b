# An interrupted large `apply` could not be repeated

**Found by** an independent tester (a model).

**Symptom.** The first run had created an address group and not filled it. `apply --in-steps` then refused the same file, although the first run's error recommends it.

**Cause.** The group now counted as existing, and all address changes of existing groups must fit one transaction.

**Fix.** If they do not fit, `apply` asks which of those groups a rule names. It changes the others beforehand in several epochs, as it fills new ones.

**Cost.** One request for each changed group, only where `apply` used to refuse. A rule that another client adds meanwhile can see a partly filled group, as with a new one.

**Test.** `test_apply_fills_the_group_that_an_interrupted_run_created`, which also checks that a named group is never divided.
