# An import into an empty store kept the other cluster's host settings

**Found by** an independent tester (a model), by reading.

**Symptom.** Hosts stayed `draining`, and kept a zone and rack that this cluster does not have. A host stayed a hypervisor although the directory has a gateway of that name.

**Cause.** The import took only the address, the machine and non-empty labels from the directory.

**Fix.** It takes the labels as they are, ends `draining`, and treats a host of the other kind as absent.

**Test.** `ImportIntoAnEmptyStoreKeepsNoSettingOfTheOtherClustersHosts`.
