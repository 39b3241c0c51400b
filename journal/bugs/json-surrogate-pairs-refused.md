# Valid JSON with a surrogate pair was refused

**Found by.** The developers (models), in a conformance review.

**Symptom.** `apply` and `import aws` exited with 2 for a description with an escaped emoji, as Python's `json` writes
it.

**Cause.** yaml-cpp refuses each half of the pair as an invalid character.

**Fix.** If the text is valid JSON, Boost.JSON decodes its pairs first. Converting the whole file would lose the line
numbers of errors.

**Test.** `JsonMayHaveSurrogatePairs` in `src/cli/client/policy_document_test.cc`.
