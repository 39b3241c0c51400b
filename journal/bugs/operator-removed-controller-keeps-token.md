# A machine whose controller was removed keeps the operator's token, also in the directory that the operator copies to it (open)

**Found by** an independent tester (a model). Promise codes and line numbers are the tester's. No fix has been tried. The test is `operator-removed-controller-keeps-token` in tests/open_bugs.

**Class** B (the machine had the token before, but every later copy of `machines/NAME`, as to a replacement, hands it out again). **Needs** plain use.

**Promise** docs/deployment.md: "only controllers get the admin token". The runbook tells the operator to rotate the authority and the tunnel key after a removal, but not this token.

**Steps** In a deployment, `node remove controller-2` from a machine that keeps other nodes. Copy its directory, and run `up` there.

**Expected** No `secrets/admin.token`, as on a machine that never had a controller (`--control`).

**Got** The valid token is in `machines/NAME/secrets` and in the copy (2 of 2 runs).

**Cause** src/cli/cluster/provisioning.cc:88 only writes secrets, and never removes one. By the code the same holds for the Keystone login, and for the tunnel key after a machine's last switch.

**Fix** Write those files empty when the role is gone, because a copy deletes nothing. Name `rotate operator-token` in the runbook.
