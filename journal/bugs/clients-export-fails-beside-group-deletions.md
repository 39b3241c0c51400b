# `export` never ended while address groups were being deleted

**Found by** an independent tester (a model), in [the previous fix](requests-export-starves-beside-edits.md).

**Symptom.** With 1,000 address groups and five deletions a second, `export` exited with 1 after 30 s.

**Cause.** It started again whenever a listed group was gone before its addresses were read.

**Fix.** Such a group is read as empty. The replay of the history then removes it, as does the next list of `apply`.

**Cost.** None.

**Test.** `test_export_ends_while_address_groups_keep_being_deleted`.
