# A handover forgot the sender's epoch of a queued hairpin packet

**Found by** an independent tester (a model).

**How it showed.** After `node restart`, a slow VM got about 1,100 queued datagrams from another floating IP up to 5.5 s after their sender was denied.

**Cause.** Only `DeliveryRecord::hairpin_epoch` bounded such a frame's lease, and the backlog's encoding omitted it. The successor judged the receiver's half alone.

**Fix.** The record has a `HairpinSource`, all of which is encoded. Release 0.4.0 sends none, so its successor takes each of its external frames for a hairpin at the frame's own epoch.

**Cost.** In the upgrade from 0.4.0, a slow VM's queued packets from the outside are dropped 2 s after the next edit.

**Test.** `SlowTunWritersTest.SuccessorGetsEveryFieldOfARecord` compares whole records.
