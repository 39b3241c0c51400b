# Each check of the quarantines read all of them on the sequencer's thread

**Found by** an independent tester (a model), as a lead.

**Symptom.** By reading: 200,000 released blocks were copied into a new map every 2 s, and every 100 ms while they ended. It was not timed.

**Cause.** One call made the whole check.

**Fix.** A check reads 1,000 rows in each call, and updates the timers in place.

**Test.** `ManyQuarantinesAreReadInSlicesAndLastTheirWholeTime`.
