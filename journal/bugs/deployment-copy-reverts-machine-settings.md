# A copy of a machine's directory reverted its settings

**Found by.** An independent tester (a model).

**Symptom.** After a rotation, `up --max-connections` on that machine was forgotten.

**Cause.** `up` stored the setting in `cluster.json`, which each copy replaces.

**Fix.** On a machine it also writes `machine-settings.json`, which no copy contains and which takes precedence.

**Test.** `test_a_machines_settings_survive_a_copy_of_its_directory` in `tests/e2e/test_operator_commands.py`.
