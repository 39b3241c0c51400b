# A comma after the top-level value exhausted memory

**Found by.** An independent tester (a model).

**Symptom.** `import aws` of JSON that ended with `},` allocated 450 MiB a second without end.

**Cause.** At a top-level comma yaml-cpp returns an empty document and consumes nothing, so `YAML::LoadAll` appends
documents forever.

**Fix.** The syntax pass of `ParseYamlDocument` fails if two documents start at one position, whichever token causes
that. [The unclosed quote](clients-unclosed-quote-drops-rules.md) explains why the parser was kept.

**Test.** `test_a_comma_outside_the_top_level_value_is_refused` in `tests/e2e/test_cli_input.py`.
