# A bound port's replicas were not refilled while its host was down

**Found by** the developers, as the remainder of [the same bug for unbound ports](switch-unbound-port-replicas-not-refilled.md).

**Symptom.** With a port's host down, each holder was wiped and became healthy in turn. Every copy of the port's entries was then lost.

**Cause.** Only the host filled a bound port's replicas. A plain copy between holders is unsafe: the host may be running, and may remember
that the wiped holder had deleted an entry which the source still has.

**Fix.** That memory now expires.

- A holder copies only after 2 s without a message from the host, and with a relay's lease, so it knows every delisting before the host's last message.
  The copy ends the host's streams to both holders.
- The host concludes that no holder has an entry only while all have answered requests that are under 2 s old, and later than the last delisting.
  That applies to reversals, tombstones, tenants' deletions and a restore after a wipe. A holder that is opened again during a restore is read again.
- Each round of pushes names the newest listing that the host knows, and a source serves only holders up to that one. Otherwise a new holder of which
  a cut-off host has not heard would copy entries and miss their deletion. Version 0.2.0 names none, so its ports are not copied.
- A copy is complete only if a source was. Until the host has filled it, the holder keeps asking the host to.

**Other options.** A second round of acknowledgements for each deletion needs no clock, but doubles every reversal's wait. A new binding would fence the host, but needs the controllers.

**Failed attempt.** At first a holder stopped asking the host once its copy was complete. A restoring host that had read it empty then did not
fetch the entries (`collisions` seed 7101).

**Cost.** A reversal or a restore takes one more round trip if it waited for a delisting, or for over 2 s. Each new stream or holder costs one more empty
push. A wiped holder of a dead host's ports is healthy after 2 to 3.5 s instead of 1 s. With round trips of 2 s or more, reversals and restores after a wipe do not finish.

**Remainder.** A port whose host had never restored it was not copied. That is [fixed too](replicas-not-refilled-after-migration.md). The ports of a host that runs 0.2.0 cannot be copied:
it trusts an answer for ever, so it could reverse a tuple beside a stale copy.

**Tests.** `test_replicas_are_refilled_while_their_ports_host_is_down`. In `ReplicaRetentionTest`: `PortOfADeadHostSurvivesWipesOfItsHoldersInTurn`,
`HolderWithoutALeaseCopiesNothing`, `HolderThatTheHostDoesNotKnowCopiesNothing`, `ReversalWaitsForAHolderThatHasCopiedTheDeletedEntry` and
`RestoreReadsAgainAHolderThatHasCopiedAnUnreadReplica`.
