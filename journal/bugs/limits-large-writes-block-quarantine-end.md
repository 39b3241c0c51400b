# Large edits of other projects kept every quarantine from ending

**Found by.** An independent tester (a model).

**Symptom.** A released address stayed unavailable for as long as six projects edited address groups.

**Cause.** `EndQuarantines` took no locks, so it did nothing while any background write ran.

**Fix.** It now changes only quarantine rows, and postpones just those that a background write has changed.

**Test.** `QuarantineEndsDuringAnotherProjectsLargeWrite` in `src/control/api/resources/assignment_updates_test.cc`.
