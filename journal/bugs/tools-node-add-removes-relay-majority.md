# `node add switch` registered a removed, stopped relay again

**Found by.** An independent tester (a model).

**Symptom.** With one more relay down, edits stopped.

**Cause.** `node add` registered every relay and host that the directory listed.

**Fix.** It registers only the nodes that it added, and no command registers a relay that does not answer.

**Test.** `test_adding_a_switch_registers_no_removed_node` in `tests/e2e/test_operator_commands.py`.
