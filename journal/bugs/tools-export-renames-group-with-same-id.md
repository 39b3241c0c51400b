# `export` gave a security group the name of an address group

**Found by.** An independent tester (a model).

**Symptom.** With one client-supplied ID for both, applying the export with `--prune` deleted the security group.

**Cause.** The CLI's maps of names had the ID as their key, but IDs are unique only within a kind.

**Fix.** The key is the kind and the ID, also in `history`, `diff`, `--prune` and the division into steps. An ID takes
precedence over an equal name, and `export` writes a group with such a name under its own ID.

**Test.** `test_export_distinguishes_equal_ids_and_names` in `tests/e2e/test_cli_input.py`.
