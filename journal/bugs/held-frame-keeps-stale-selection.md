# A held frame reaches an owner that no epoch selects

**Found by** seed 125 of the simulator's `ethernet` profile, in its first 300 seeds.

**Symptom.** A guest sent to a virtual IP with a standby's MAC address. The frame waited for a restore, and then reached a third owner.

**Cause.** The switch resolved the MAC address on arrival, when a claim outranked it, and kept only the result: "the active owner". The claim ended during the wait,
so that result and the active owner came from different epochs.

**Fix.** A packet carries the MAC address itself, also in the hold queue and through a handover, and each use resolves it.

**Test.** `EthernetScenarioTest.HeldFrameSelectsItsReceiverWhenItIsReleased`.
