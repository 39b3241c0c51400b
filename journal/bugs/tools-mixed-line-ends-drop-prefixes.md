# Mixed line ends removed entries from a prefix list

**Found by.** An independent tester (a model).

**Symptom.** After a line was appended to a list with CR line ends, `apply` removed every entry after the first comment.

**Cause.** CR counted as a line end only in a file without any LF.

**Fix.** Every CR and CRLF is a line end, in YAML too. `export` now quotes text with a CR, which it wrote unquoted.

**Test.** `ACommentEndsAtEveryKindOfLineEnd` and `ACarriageReturnSurvivesFormatting` in
`src/cli/client/policy_document_test.cc`.
