# `node restart` as root wiped another user's switches

**Found by.** An independent tester (a model).

**Symptom.** The command exited with 0. Allowed connections ended, and denied UDP flows passed.

**Cause.** A handover needs one user, and each user has their own directory of tables. The command stopped the switch
and started one without a table.

**Fix.** `up`, `node start`, `node restart`, `node run` and `rotate ca` refuse before they change anything unless the
caller owns each node's `state_dir`. An explicit `chown` remains a wipe, since an unprivileged user cannot read the
previous owner's table.

**Test.** `test_another_users_switch_is_not_restarted` in `tests/e2e/test_operator_commands.py`.
