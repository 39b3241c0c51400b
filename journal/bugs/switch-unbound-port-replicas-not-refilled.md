# Unbound ports' replicas were never refilled

**Found by** an independent tester (a model).

**Symptom.** Wiping five switches one at a time, with `status` clean in between, ended the connections of two unbound ports.

**Cause.** Only a port's host filled replicas or replaced holders, and an empty replica without a host did not count as missing.

**Fix.** A holder with an incomplete replica of an unbound port reads the other holders' replicas, with the stream that a restore uses.
It is complete once it has read all, or two complete ones while the rest are silent. When the controller delists a holder of
an unbound port, it lists another, which fills itself in the same way.

The copy cannot be stale. Both holders have applied the committed unbinding, so neither acknowledges a deletion to the previous host, which
therefore cannot reverse an entry that the source still has. The next host reads both.

**Other options.** Copying also for a bound port whose host seems down is unsafe. The host may only be cut off: it deletes an entry at holder A, A is wiped
and copies the entry from B, B then acknowledges the deletion, and the host reverses the tuple while A has the old orientation. It became safe
[once the host's knowledge of such deletions expired](replicas-not-refilled-while-host-is-down.md).

**Cost.** Switches of 0.2.0 do not answer such reads, so the replica stays missing until they are upgraded.

**Tests.** The three tests of unbound ports in `ReplicaRetentionTest`, and `PlacementTest.DelistedHolderOfAnUnboundPortIsReplaced`.
