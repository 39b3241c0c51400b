# Connections between two switches that reach only the relays end at their evacuation (open)

**Found by** an independent tester (a model). It is what [the fix for a partitioned zone](history-zone-partition-loses-new-connections.md) leaves.

**Symptom.** Two switches reached the relays and each other, but no other switch. They were one of two zones, or in two of three. 50 connections opened between them, both ports migrated, and none passed a packet again. Hosts without labels are affected too, by reading.

**Cause.** `MayBeZoneIsolated` holds an open only if the silent holders are in two other zones. Otherwise the switch takes them for dead, and the restore takes their replicas for complete.

**No further attempt.** From the switch, this looks like the loss of one zone, during which opens must work without a controller. The restore would have to wait for the previous host while the relays still hear it.

**Test.** `labelled-switch-partition-loses-new-connections` in tests/open_bugs.
