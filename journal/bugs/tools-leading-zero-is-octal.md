# `rollback 024` restored epoch 20

**Found by.** An independent tester (a model).

**Symptom.** Also, `--expires-in 0600` gave 384 s, and an empty value a token that never expires.

**Cause.** CLI11 parses integers with base 0, and reads an empty value as the default.

**Fix.** `RequireDecimalIntegers` adds one validator to every integer option of `epochwall`.

**Test.** `test_integer_arguments_are_decimal` in `tests/e2e/test_cli_input.py`.
