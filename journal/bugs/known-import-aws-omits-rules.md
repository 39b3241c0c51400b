# `import aws` exited with 0 after omitting rules

**Found by.** An independent tester (a model).

**Symptom.** Applying its file cut connections that the AWS group allows.

**Cause.** Omissions were an error only with `--strict`.

**Fix.** That is the default. `--allow-omissions` converts the rest, and writes each omission into the file as a comment.

**Cost.** Scripts that convert such files need the flag.

**Test.** `test_imported_files_apply`.
