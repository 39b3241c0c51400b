# Lost output gave the wrong exit code

**Found by.** An independent tester (a model).

**Symptom.** On a full disk, `export` and `token create` exited with 0, and an `apply` that had committed with 1.

**Cause.** Nothing checked the final flush, and an earlier write error counted as a refusal.

**Fix.** `main` checks standard output after every command, and exits with 3 if it failed.

**Test.** `test_lost_output_is_neither_a_success_nor_a_refusal` in `tests/e2e/test_cli_input.py`.
