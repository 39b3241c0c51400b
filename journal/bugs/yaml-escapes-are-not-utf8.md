# `apply` failed on the YAML escapes `\_` and `\N`

**Found by** an independent tester (a model), as a lead.

**Symptom.** A description with one of them, which PyYAML writes for U+00A0 and U+0085, failed with `The body is not JSON`.

**Cause.** yaml-cpp 0.7 decodes them as single bytes, which are not UTF-8.

**Fix.** The syntax pass reports where double-quoted values begin. Within those, the two escapes become `\xA0` and `\x85`, which it decodes correctly.

**Cost.** One more copy of the file in memory.

**Test.** `InputFileTest.NoBreakSpaceAndNextLineEscapesAreDecodedOnlyInDoubleQuotes`.
