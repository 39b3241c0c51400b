# Any edit dropped a slow VM's queued packets from a floating IP

**Found by** an independent tester (a model).

**How it showed.** After another project's edit, 7,500 of 8,192 queued datagrams were dropped as `lease_expired`.

**Cause.** As in [the killed switch's backlog](history-kill-drops-hairpin-backlog.md): the lease for the sender's epoch is not renewed after an edit.

**Fix.** Half a second before that lease ends, the frame's revalidation queues a [hairpin query](known-hairpin-two-epochs.md) and wakes the control thread, which sends it. A denial is answered too, so the writer does not wait 2 s for it.

**Cost.** The writer waits for one round trip for each further flow in an old backlog.

**Rejected.** Letting a newer packet of the flow renew the queued ones: the address may have moved to another port.

**Test.** `HairpinTest.QueuedFrameOutlastsAnEditUntilItsSenderIsDenied` and `QueuedFrameIsNotJudgedAsTheNextOwnerOfItsSourceAddress`.
