# A worker that was paused past its lease lost its batch

**Found by** the audit.

**How it showed.** Frames that had passed the delivery gate were dropped as `lease_expired`, although their connections stayed allowed.

**Cause.** `VmOutput` sent a voided frame again only under a later lease for the frame's own epoch. After any edit there is none, and after a pause of the whole switch there is none yet.

**Fix.** Every delivered frame has a `DeliveryRecord`, as those for TUN ports had. A voided one waits, with its flow's later frames behind it, and is judged again from a timer, because the flush may be under a shard's lock.
It waits up to 2 s for a lease. A barrier waits for it only from its new verdict on.

**Remaining.** A gateway's frames have no record, and are still dropped. So is a frame after a pause of over 10 s, which might outlive its entries, and one that still has no verdict at a handover.

**Rejected.** Judging the frame again from its bytes: they do not show a hairpin's sender. The threads of slow VMs: they need a device, and would delay the whole tenant on a cut-off host.

**Cost.** In a profile of small packets on the VM link, storing the records took 6% of the switches' user time, half of it in a load that waits for the record's stores. One of its two copies has been removed since; building it in place would remove the rest.
Three alternating runs beside db2537ce, at 500,000 packets/s on four shared cores, used 0.22, 0.25 and 0.23 cores against 0.43, 0.48 and 0.46. They do not show this cost, because only the newer build coalesces there.

**Tests.** `test_batch_of_a_paused_worker_survives_an_unrelated_edit`, `test_allowed_packet_survives_a_pause_of_the_switch_past_its_lease` and three of `VmOutputTest`.
