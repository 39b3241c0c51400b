# A returning switch got 21 MB of deltas instead of a 1 kB snapshot

**Found by** an independent tester (a model).

**How it showed.** A tenant rewrote a list 30 times while the switch was down. All of its tenants then stalled for 8.7 s at 20 Mbit/s.

**Cause.** Within the log, sizes were compared only for shared groups.

**Fix.** Updates and transfers send a tenant's snapshot too, once its deltas have 64 KiB and twice the snapshot's estimate. An exact comparison was rejected, since it needs an export for each large edit. Placement scopes have no estimate, and are still replayed.

**Cost.** The tenant's connections are revalidated once.

**Test.** `LinkWindowTest.ReturningSwitchGetsASnapshotThatIsSmallerThanTheDeltas`.
