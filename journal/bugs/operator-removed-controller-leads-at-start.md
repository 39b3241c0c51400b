# A removed controller serves, takes over and commits edits for 0.5 s at each start (open)

**Found by** an independent tester (a model). Promise codes and line numbers are the tester's. No fix has been tried. The test is `operator-removed-controller-leads-at-start` in tests/open_bugs.

**Class** B (no edit was lost; a machine that the operator has taken out writes the log). **Needs** a removed controller's machine that boots again. To lead, it also needs a vacancy.

**Promise** MB3, docs/storage.md: a removed node "never joins or leads again"; docs/runbook.md: it "stays out even if it was down meanwhile".

**Steps** Kill controller-3, `node remove` it, and restart the others as the runbook says. Kill the others, start controller-3 from its old directory, and send it edits.

**Expected** It never becomes active, and acknowledges nothing.

**Got** It logs `the active controller is controller-3` in every start, and commits 4 to 47 edits each time (3 of 3 runs; none with `--control`). While the others run, it forwards edits for the same 0.5 s, and its `/healthz` is 200, so `node restart` calls it healthy.

**Cause** src/control/controller/node_removal.cc:41 only polls `removed/NODE`, first after 500 ms. Nothing waits for that answer, and the takeover's transaction does not compare the key.

**Fix** Make every write that takes over compare `removed/NODE` as absent, and listen only after the first check.

**Twin** (run, 2 of 2) A controller that was removed in mid-upgrade and starts with 0.3.0 never checks the key. It takes over and does not stop: 563 and 988 edits in three starts of 2 s. By the code that needs a store of version 3. A comparison in 0.4.0's transaction does not cover it.
