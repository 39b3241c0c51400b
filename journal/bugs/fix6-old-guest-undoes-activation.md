# A guest on the old host undid an activation through the API

**Found by** an independent tester (a model), in the fix of [guests-migration-arrival-lost](guests-migration-arrival-lost.md).

**Symptom.** After a binding's activation, a guest that still ran on the old host took the port back. With a guest at each end it migrated 40 times in 5 s.

**Cause.** The activation makes the old host the inactive binding. Any frame there caused a probe, whose answer counted as an arrival.

**Fix.** The port's previous host sends no probe. It needs a RARP frame that has not waited.

**Cost.** A migration back to that host whose RARP frames are lost needs an activation through the API, as in 0.4.0.

**Test.** `EthernetPortTest.GuestThatStaysOnThePreviousHostIsNotProbed`.
