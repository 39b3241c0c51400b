# A file that ended after `security_groups:` pruned every group

**Found by.** An independent tester (a model).

**Symptom.** `apply --prune` of the truncated file exited with 0 and deleted the groups.

**Cause.** `InputNode::ReadMap` read a missing value as an empty mapping.

**Fix.** It refuses one, as `ReadList` does. The manual already said so. An empty section is written `{}`.

**Test.** `ASectionWithoutAValueIsRefused` in `src/cli/client/policy_document_test.cc`.
