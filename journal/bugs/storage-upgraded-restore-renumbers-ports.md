# After an upgrade, a disaster recovery from an earlier generation's backup renumbered every port

**Found by** an independent tester (a model).

**Symptom.** After a rolling upgrade from 0.2.0 and the loss of every etcd disk, `restore` gave each port a new number and the backup's host, so every VM lost its network.

**Cause.** Relays are upgraded before the controllers, and keep 0.2.0's snapshot, whose ports have no fingerprint. `restore` inferred one only within the backup's generation.

**Fix.** It infers them for any backup of this cluster. One history never reuses a number and never changes a port's project or network. So if any live port contradicts the
backup's resource of its number, the history is another, and no fingerprint is inferred.

**Not done.** The upgraded controller could publish every port again. That would give the switches the fingerprints too, but not help in a disaster during the upgrade.

**Cost.** If 0.2.0 restored another cluster's backup whose ports all agree with this backup in number, project number and network number, a relay has nothing that tells the two apart.
Until the first restore with this version, a recovery from such a relay alone takes them for the same ports, as 0.2.0 did.

**Test.** `RestoredCatalogTest.RelayWithoutFingerprintsGivesTheBindingsOfALaterGenerationOfOneHistory`.
