# A running `port adopt` ignored a switch that was added to its machine

**Found by** an independent tester (a model). That host's ports stayed `DOWN`, and nothing was logged.

**Cause.** It read cluster.json once.

**Fix.** Each scan reads the file again if its modification time has changed. That costs one `stat`.

**Test.** `test_random_operations`, which adds a host.
