# `apply --wait` returned while a denied connection still passed

**Found by.** An independent tester (a model).

**Symptom.** With lagging hosts, a repeated `apply --wait`, or one of several epochs, exited with 0 at once.

**Cause.** It waited only for its own last epoch, and for none if the plan was empty. Each epoch has its own affected
hosts.

**Fix.** Commands that omit completed changes also wait for the project's recent epochs, newest first, and stop after 2
s, when every earlier deadline has passed. The operator's `rule delete --if-exists` without `--project` cannot know a
missing rule's project, and waits the 2 s.

**Alternative.** Waiting for each group's `epoch` misses an edit that a change of the description follows.

**Cost.** A history request, and one request for each recent epoch: up to 2 s in a busy project. These commands also
wait while a new controller loads the history.

**Test.** `test_wait_covers_earlier_epochs` in `tests/e2e/test_cli_policy_races.py`.
