# `DELETE /v1/control-plane/NODE` counts nodes that it has just removed as remaining, so every controller can be removed (open)

**Found by** an independent tester (a model). Promise codes and line numbers are the tester's. No fix has been tried. The test is `operator-removals-take-last-controller` in tests/open_bugs.

**Class** B (no edit commits until the operator adds a new controller; cannot be undone). **Needs** plain use: removals that follow a 202 within about 0.5 s. They need not be concurrent. `node remove` waits for the 204, so it takes the API or two operator directories.

**Promise** MB4, MB7, docs/api.md: "409 if edits would stop".

**Steps** Send the DELETE for controller-0, controller-1 and controller-2, one after another.

**Expected** 409 for the last, as with `--control`, which waits for each 204.

**Got** 202 three times. All three stop for good, and `up` exits with 3 (2 of 2 runs).

**Cause** src/control/controller/node_removal.cc:59 and :66 never read `removed/`: a removed node that still answers counts as remaining. The put at :108 is unconditional.

**Fix** Read `removed/` first, exclude those names, and put the key in a transaction that compares that range's revision.

**Twins** (both run)
- All three etcd members get 202 too. Two leave; the last cannot, and keeps its `removed/` key.
- A name that does not exist yet (`controller-3`) gets 204. The next `node add controller` gets that name, exits with 3, and leaves a node that never serves (:46). Answer 404 unless the name is configured, listed by etcd, or already removed.
