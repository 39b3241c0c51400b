# `export` never ended beside steady edits

**Found by.** An independent tester (a model).

**Symptom.** It exited with 1 after 30 s while a large group got 30 edits a second.

**Cause.** [The first fix for mixed epochs](clients-export-mixes-epochs.md) repeated the read until nothing had
changed.

**Fix.** It reads once and replays the history.

**Test.** `test_export_ends_while_a_large_group_keeps_changing`.
