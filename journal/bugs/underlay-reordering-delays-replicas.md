# With reordering in the underlay, replicas lagged by seconds

**Found by** an independent tester (a model).

**Symptom.** With 0 to 10 ms of jitter and 15,000 opens a second, two wipes ended connections that were 2 s old. `status` showed nothing.

**Cause.** A holder discarded every push but the next in sequence, and a restoring host every read answer but the next.

**Fix.** The holder keeps up to one round of early pushes, applies them in order, and acknowledges when the round's last is applied.
Read answers are merged in any order; a gap is asked for again under the same round number, so that a late answer still counts. A holder
that is over 4,096 changes behind counts as a missing replica.

**Cost.** Up to 33 KB for a replica while a round is out of order. No format changed. A port's stream still carries one round, about 950 changes, per round trip.

**Tests.** In `SlowUnderlayTest`: `ReplicasKeepUpDespiteReordering`, `RestoreEndsDespiteReordering` and `LaggingReplicasCountAsMissing`.
