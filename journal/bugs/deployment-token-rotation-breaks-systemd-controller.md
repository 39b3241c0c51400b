# A copied rotation left controllers that could not start

**Found by.** An independent tester (a model).

**Symptom.** After root had copied a step of `rotate operator-token` as documented, the controller could neither reload
nor start.

**Cause.** The step adds a file of mode 0600, whose copy belongs to root. `StateDirectory=` corrects owners only if the
directory's own is wrong.

**Fix.** Before each start and reload, the unit gives root's files to the directory's owner, without following links.

Cost: one more short process in each restart.

**Test.** `tests/e2e/test_systemd.py`: `test_nodes_read_new_files_that_root_has_copied`.
