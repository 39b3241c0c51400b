# After a rename in Keystone, reads rename the project back and forth (open)

**Found by** an independent tester (a model). Promise codes and line numbers are the tester's. No fix has been tried. The test is `clients-renamed-project-alternates` in tests/open_bugs.

**Class** B (a wrong name, and an edit for each read, outside the project's rate limit, with the actor `operator`). **Needs** plain use: a rename while a client has a token.

**Promise** KS7 (a project takes its name from its users' tokens); KS5 (a reader only reads).

**Trigger** One reader logs in before the rename from `shop` to `store`, and another after it. They take turns with `GET /v2.0/networks`.

**Expected** The name stays `store`, and the reads commit nothing, as with `--control`. **Got** 200 reads commit 199 edits, the name is `shop`, and `epochwall history --project store` exits with 1.
This can outlast the controller's 60 s: a Keystone with a cache goes on describing an older token with the old name (seen with the test's Keystone). The edits use up the project's 8 MiB of history.

**Cause** src/control/api/resources/keystone_projects.cc:65: `MakeProjectRegistration` takes the name of whichever token came last.

**Fix** Pass the token's `issued_at` in `KeystoneCaller`, and rename only for a token that was issued after the one that gave the current name.
