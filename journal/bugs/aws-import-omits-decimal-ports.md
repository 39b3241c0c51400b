# `import aws` omitted a rule whose port was written `8443.0`

**Found by** an independent tester (a model).

**Cause.** Ports were read as text, and a rule that did not parse counted as one that cannot be expressed, which is only a warning. `NaN` and `n/a` were omitted too.

**Fix.** Ports are read as numbers, and any other value is an error. The message for a `//` comment, which neither JSON nor YAML has, names it instead of only "illegal map value".

**Test.** `InputFileTest.AwsImportReadsPortsAsNumbers`.
