# Denied datagrams that waited at a switch passed as replies of later flows

**Found by** the audit, whose pause of a worker was then shortened, and by an independent tester (a model), who needed only a pause of 0.25 s.

**How it showed.** A server sent 100 denied datagrams while its switch was paused. Clients then opened flows on those tuples, and got them all.

**Cause.** There were two. The switch read the requests before the VM's older frames. And a datagram that was judged in time was still sent on without an entry, in case the other end retained the flow,
where the client's tentative entry admitted it.

**Fix.** `ReplyOrder` (`src/switch/pipeline/reply_order.h`):

1. An open waits until the older input of the opposite direction has been judged: in sockets, in devices, in a worker's batch, in a shard's backlog and in the hold queue.
   It does not wait if that direction is allowed. `ReadProgress` answers for each queue, and polls an idle one at most every 20 ms.
2. A datagram without an entry needs an opener's entry that was confirmed before the datagram arrived.
3. For 250 ms after such a datagram its switch sends no confirmation message on that tuple, because one could overtake it. Replies confirm in order.

The order needs no state that a kill could lose: the entry does not exist until the older frames are gone.

**What remains.** A datagram that arrives within 20 ms before the request counts as concurrent with it. So does one in the backlog of a device that is read without a gap,
and one that the underlay delays for over 250 ms. After a restart, opens wait only 1 s for a device to be attached again.

**Cost.** While a worker is paused with unread frames of a VM, new UDP and ICMP flows to that VM wait, for up to 2 s. If the responder's switch is wiped before it has either confirmed or replicated a flow, its replies pass only after the next request.

**Rejected.**
- Comparing arrival times with the entry's age. TUN devices have no timestamps, a lower bound would drop real replies, and an entry has no room for the time.
- Only the first step, as first proposed: the tentative entry still admitted every datagram.
- One watermark for each worker: one tenant's backlog would delay all tenants' opens.
- Waiting for a whole round of a device's 4,096 messages in every backlog: a VM's bulk TCP would delay each open to it by 0.25 s or more (calculated).

**Test.** `ReplyOrderTest`, `RemoteReplyOrderTest`, `ExternalReplyOrderTest` and `tests/e2e/datapath/test_stale_datagrams.py`. The audit's long pause is back.
