# Under load, a controller that had lost the relays was not replaced

**Found by.** An independent tester (a model).

**Symptom.** Every request got 503 for the 20 s observed.

**Cause.** It asked for a takeover but went on writing, and a standby's compare-and-swap never saw a current `head`.

**Fix.** While it asks, it executes requests only in every second second. The requests wait in its queue, from which
they move to the successor.

**Alternative.** Executing nothing would also refuse reads while no standby runs.

**Cost.** Without a relay majority, a read waits up to 1 s longer.

**Test.** `ControllerWithoutRelaysIsReplacedUnderLoad` in `src/control/sequencer/takeover_test.cc`, which is
deterministic.
