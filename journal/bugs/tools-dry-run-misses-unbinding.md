# The dry run of unbinding a port counted no connection

**Found by** an independent tester (a model).

**Symptom.** It counted 0, and the edit stopped all three connections.

**Cause.** It compared only verdicts, which do not depend on bindings.

**Fix.** It also counts a connection whose ports are both bound before the edit, and not after it.

**Cost.** None.

**Test.** `tests/e2e/test_inspection_accuracy.py`.
