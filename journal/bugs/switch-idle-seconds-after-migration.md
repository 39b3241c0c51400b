# `idle_seconds` was wrong after a migration to a holder

**Found by** an independent tester (a model).

**Symptom.** A connection that was 0.5 s old had the age of the new host's table.

**Cause.** A replica's entries have no time of a last packet. Expiry corrected for that, and the listing did not.

**Fix.** Both use `Tracker::GetIdleSeconds`, which counts from the binding at most.

**Cost.** None.

**Test.** `InspectionTest.IdleTimeStartsAgainAtAMigrationToAHolder`.
