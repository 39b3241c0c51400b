# `restore --other-cluster` put a running VM into another tenant's network

**Found by** an independent tester (a model).

**Symptom.** Two clusters that one script had provisioned used the same numbers. After the restore, an attached device served the other cluster's port of its number.

**Cause.** Two ports counted as the same if their own and their networks' numbers were equal. Deleted ports, whose devices stay attached, were not considered at all.

**Fix.** The policy carries a fingerprint of each port's ID and project, and a restore matches ports by that. A port of another cluster gets a new number unless this cluster
has provably never given its number to a port; its history and stored responses are renumbered too. Refusing a conflict, as before, cannot work: nothing lists the deleted ports.

As a second guard, `port attach` offers the fingerprint with the device. The switch refuses the device when its number belongs to another fingerprint, in the step that commits the policy.
For a device that 0.2.0 attached, it pins the first fingerprint that it sees.

**Cost.** 8 bytes for each port in the log and in memory, and one SHA-256 when a port is compiled. Hypervisors must read the `port_number` again for the ports that `restore` lists.

**Test.** `RestoredCatalogTest.ForeignPortNeverGetsTheNumberOfALiveOrDeletedPort`. `tests/e2e/test_port_identity.py` shows the second guard.
