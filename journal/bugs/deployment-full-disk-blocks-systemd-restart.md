# On a full file system, systemd could not restart a node

**Found by.** An independent tester (a model).

**Symptom.** Each start of a killed switch, relay or controller exited with "No space left on device".

**Cause.** `node run` treated a failure to write the pid file, or the configuration, as fatal.

**Fix.** It logs either failure and starts the node, which systemd tracks anyway. Moving the pid files to `/run` was
rejected, because `cluster.json` and the manual name their place.

Cost: while the disk is full, changed settings wait, and an upgrading reload is refused.

**Test.** `tests/e2e/test_systemd.py`: `test_units_restart_on_a_full_file_system`.
