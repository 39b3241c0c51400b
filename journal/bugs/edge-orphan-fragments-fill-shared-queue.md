# Orphan fragments to one SNAT address cost all others their reordered fragments

**Found by** an independent tester (a model), as a lead from reading the code.

**How it showed, and the cause.** Later fragments wait for their first one in one queue of 8 MiB for each gateway worker. After 6,000 to one address, another project's datagram was lost.

**Fix.** An address has at most 512 fragments in that queue. A queue for each address was rejected: each is polled, so a flood at a dozen addresses would have taken the whole worker. A flood at ten addresses still fills it.

**Test.** `EdgeTest.OrphanFragmentsToOneAddressLeaveRoomForAnother`.
