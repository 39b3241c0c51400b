# A brief lack of file descriptors ended a TUN device for good

**Found by** an independent tester (a model).

**Symptom.** A port migrated to a switch with one free descriptor. Its `port attach` process exited.

**Cause.** The kernel delivered the offer without its queues and set `MSG_CTRUNC`, which was ignored. The switch refused the offer, and a refusal is final.

**Fix.** The switch closes such a connection without an answer, and the device's holder offers again after 5 ms. The handover and keeper sockets count their descriptors already.

**Cost.** None.

**Test.** `AttachSocketTest.OfferIsReceivedOnlyWithAllOfItsDescriptors`, which failed without the fix.

**A later fix.** With no free descriptor at all, the attach listener stayed readable and took a whole core. The TCP and handover listeners each had their own back-off.
All three now use `Acceptor`. `test_attach_listener_sleeps_while_no_descriptor_is_free` covers it.
