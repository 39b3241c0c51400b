# A host's own listing blocked a later restore

**Found by** an independent tester (a model), as a regression of [the new binding](underlay-fenced-host-serves-previous-udp-address.md).

**Symptom.** In a cluster of three with one host down, a port whose `udp_address` had once changed was not restored after a wipe.

**Cause.** That change, like a migration to a holder, lists the port's own host, and nothing removed the listing. After the wipe it counted as a third holder, so two complete replicas were required.

**Fix.** A restored port delists its own host.

**Cost.** One more delisting for such a port. Requesting these among the others delayed the restores of 3,000 evacuated ports, so they go last.

**Test.** `ReplicaRetentionTest.RestoredPortDoesNotListItsOwnHost`.
