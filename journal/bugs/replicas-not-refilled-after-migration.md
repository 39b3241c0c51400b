# Replicas were not refilled after a migration to a host that was down

**Found by** the developers, as the remainder of [the same bug for restored ports](replicas-not-refilled-while-host-is-down.md).

**Symptom.** A port was migrated to a host that was down. Each holder was wiped and became healthy in turn, and every copy of the port's entries was lost.

**Cause.** Only a push from the port's restored table allowed copies between holders. Without one, no holder could know that the host runs 0.3.0, and so lets its holders' answers expire.

**Fix.** The log now says so.

- A switch sets `known_listing` in its host's placement: with its first list, or once after the upgrade, when all of its ports are restored. A request from 0.2.0 clears it.
  A host without a list has never run 0.2.0, and counts as upgraded.
- For such a host, the holders from before a port's binding may copy from each other, because every table reads them. So may those that were listed by `known_listing`.
  Others may not: the host would not read their copies, and could abandon the source.
- Every restore, and no longer only one after a wipe, ends with current answers from the holders that it reads.

**Other options.** Keeping the previous host's permission needs no new field, but would let a host of version 0.2.0 reverse a tuple beside a stale copy.

**Cost.** One epoch for each host during the upgrade. After a migration, one more round trip if a replica was empty, or if the restore waited for a delisting or for over 2 s.
With round trips of 2 s or more, that restore does not finish. Holders still copy nothing for a host that last ran 0.2.0, which [cannot be made safe](replicas-not-refilled-while-host-is-down.md).

**Tests.** `test_replicas_are_refilled_after_a_migration_to_a_host_that_is_down` and `PlacementTest.HoldersMayCopyOnlyWhileTheirHostRequestsAKnownListing`. In `ReplicaRetentionTest`:
`PortThatMigratesToADeadHostSurvivesWipesOfItsHoldersInTurn`, `NewHostReadsAgainAHolderThatHasCopiedAnUnreadReplica` and `HolderThatTheNewHostWillNotReadCopiesNothing`.
