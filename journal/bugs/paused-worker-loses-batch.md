# A worker that is paused past its lease loses its batch (open)

**Found by** the audit.

**How it shows.** Frames that have passed the delivery gate are dropped as `lease_expired`, although their connections stay allowed.

**Cause.** `VmOutput::HandleUnsent` sends a voided frame again only under a later lease for the frame's own epoch. After any edit there is none, and after a pause of the whole switch there is none yet.

**Designs considered, none implemented.**
- A `DeliveryRecord` for every frame, as TUN ports have. It would add about 150 bytes of stores to each packet on the VM link.
- Judging the frame again from its bytes and its entry. The flush may run under a shard's lock, so the frame must wait for a later pass, with its tenant's later frames behind it, and hold back delivery barriers.
  A hairpin's frame would also need its sender, which the bytes do not show.

**Test.** `test_batch_of_a_paused_worker_survives_an_unrelated_edit`, expected to fail.
