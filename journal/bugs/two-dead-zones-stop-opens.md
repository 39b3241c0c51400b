# With the switches of two of three zones dead, the third opens nothing (open)

**Found by** an independent tester (a model), in [the fix for a partitioned zone](history-zone-partition-loses-new-connections.md). 0.4.0 opens at once.

**Symptom.** 4 of 6 switches were killed, or 3 of 5. The two survivors opened nothing in 40 s, although the control plane ran. Three survivors of nine resume after 0.4 s.

**Cause.** The opens wait for the dead holders' delisting, which `HolderPlanner::PlanHolders` requests only beside two working holders.

**Why the fix stays.** Without it, one partition and an evacuation end connections for good. This needs the loss of two zones, and loses no connection.

**Not tried.** Deferring those holders, or delisting them beside one that works.

**Test.** `two-dead-zones-stop-opens` in tests/open_bugs.
