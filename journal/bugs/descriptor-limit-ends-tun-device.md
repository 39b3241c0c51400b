# A brief lack of file descriptors ended a TUN device for good

**Found by** an independent tester (a model).

**Symptom.** A port migrated to a switch with one free descriptor. Its `port attach` process exited.

**Cause.** The kernel delivered the offer without its queues and set `MSG_CTRUNC`, which was ignored. The switch refused the offer, and a refusal is final.

**Fix.** The switch closes such a connection without an answer, and the device's holder offers again after 5 ms. The handover and keeper sockets count their descriptors already.

**Cost.** None. By reading, the attach listener still polls without a pause while no descriptor at all is free.

**Test.** `AttachSocketTest.OfferIsReceivedOnlyWithAllOfItsDescriptors`, which failed without the fix.
