# A restarted relay sends a lagging tenant's large edit in one update

**Found by** an independent tester (a model), from reading the code. It was shown by a unit test, not on real processes.

**How it showed.** A switch on a slow link moved to a relay that had loaded a snapshot. Its tenant could no longer lag, and the neighbours waited for the whole edit.

**Cause.** A lag needs the last changes of the tenant's ports and shared group references. After a snapshot, a relay took its load epoch for both.

**Fix.** A snapshot's history carries them for its last 16,384 epochs. A source of an earlier release omits them, and the load epoch then counts as before.

**Test.** `LaggingTenantRestartTest`. Its second case checks that the changes which end a lag survive too.
