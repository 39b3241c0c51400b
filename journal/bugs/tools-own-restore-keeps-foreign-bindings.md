# Restoring a cluster's own backup after `--other-cluster` delivered packets to another tenant's VM

**Found by** an independent tester (a model).

**Symptom.** A restored port got the host and `udp_address` of the other cluster's port of the same number.

**Cause.** Live ports were matched with saved ones by number.

**Fix.** They are matched by [fingerprint](operator-foreign-restore-crosses-tenants.md). A relay that copied its policy from 0.2.0 has none; its numbers count only within the backup's
own cluster and generation, where they are unique.

**Cost.** If such a relay is the only source and a restore has happened since the backup, the ports get new numbers and the backup's bindings.
That was [a bug of its own](storage-upgraded-restore-renumbers-ports.md), whose fix replaced the rule about generations.

**Test.** `RestoredCatalogTest.OwnPortDoesNotInheritTheBindingOfAnotherPortWithItsNumber`.
