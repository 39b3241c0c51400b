# Denied datagrams that waited at a switch passed as replies of later flows

**Found by** the audit, whose pause of a worker was then shortened, and by an independent tester (a model), who needed only a pause of 0.25 s.

**How it showed.** A server sent 100 denied datagrams while its switch was paused. Clients then opened flows on those tuples, and got them all.

**Cause.** There were two. The switch read the requests before the VM's older frames. And a datagram that was judged in time was still sent on without an entry, in case the other end retained the flow,
where the client's tentative entry admitted it.

**Fix.** `ReplyOrder` (`src/switch/pipeline/reply_order.h`):

1. An open waits until the older input of the opposite direction has been judged: in sockets, in devices, in a worker's batch, in a shard's backlog and in the hold queue.
   It does not wait if that direction is allowed. `ReadProgress` answers for each queue, and polls one that it has not read since the request arrived.
2. A datagram without an entry needs an opener's entry that was confirmed before the datagram arrived.
3. For 250 ms after such a datagram its switch sends no confirmation message on that tuple, because one could overtake it. Replies confirm in order.

The order needs no state that a kill could lose: the entry does not exist until the older frames are gone.

At first, a VM's frames of the last 20 ms counted as concurrent with the request, to save those polls. A pause of 8 ms then passed a denied datagram at the first try.
Without that allowance, three alternating runs with 2,000 UDP opens and 40,000 packets a second took 0.22, 0.25 and 0.22 cores instead of 0.24, 0.21 and 0.21, with the same p99 of 8.2 ms.
An idle open between hosts took 54, 35 and 39 µs instead of 33.

**Fix for the underlay.** A datagram between private addresses that the underlay delays until a reply has overtaken it looks like the reply of a responder that has lost its entry, which P2 requires to pass.
Only the sender can tell them apart, so the receiver holds such a datagram and asks (`src/switch/pipeline/reply_verifier.h`, from cluster version 5 on).
The datagram names its sender's table and a period of 10 s on that table's clock. An entry lasts at least 30 s there, so a table that has no responder's entry in that period or the next has not accepted the flow since.
Every other answer drops the datagram. The answer depends only on the table, so it holds through restarts of both switches. After a wipe or a migration the table is another, and the datagram is dropped.

| Option | Result |
| --- | --- |
| Send a denied datagram without an entry only from a port that may have had another table. | Broke P2: one end can also lose its entry to a timeout or a deletion, and `ConnectionWithoutTheRespondersEntryHasNoDrops` and `RepliesReachAnyOfThousandsOfOwners` failed. |
| The sender holds the datagram, and asks whether the other end has a confirmed entry. | Not built. Every denied datagram would take a round trip and queue space. |
| The confirmation carries the sender's time, for a comparison. | Not built. An entry has no room for it, and a migration changes the clock. |
| **The receiver asks, and only if the datagram would otherwise pass.** | Chosen. Denied floods and ordinary flows send no message. |

It costs a flow whose responder has lost its entry one round trip for its first reply, and another after a gap of over 10 s. Replies of such a flow that are in flight are lost if their sender's port migrates or
its switch is wiped before it has answered, or if the table's clock advances by over 10 s meanwhile. No other packet waits.
In three alternating runs on one core of a busy machine, the best rate of `ForwardEstablished/50000/24` was 7.61M, 7.61M and 7.62M packets a second, against 0.4.0's 7.70M, 7.70M and 6.93M.
`ForwardFloatingIp` had 4.78M, 4.80M and 4.79M against 4.91M each time. Those differences include every other change since 0.4.0.

**What remains.** After a restart, opens wait only 1 s for a device to be attached again. A later fragment has no room for the period, so it passes if its sender has lost the entry too; its first fragment does not.
So does a datagram while `delete-connections` has removed only the responder's entry. These two are from reading the code. And a datagram passes if it waited in one of these places:

| Place | Why |
| --- | --- |
| its VM's kernel, a device's backlog that is read without a gap, or the outside | No fix exists. Take one run in which the datagram is sent before the request and delayed there, and one in which it is a reply with the same bytes. Switches and gateways get the same input at the same times in both, and must deliver the second. |
| a gateway or the sender's switch, for under about 200 ms, the receiver's tunnel socket, for under 20 ms, or the underlay, with a public address | Open. See below. |

For a gateway, no rule that judges the datagram can work. Let gateway A send the request at time 1, while gateway B is paused from 0 to 3. In one run the denied datagram enters B's device at 0.5, and in
another the reply does at 2, with the same bytes. A device has no timestamps, so B reads the same input at 3 in both. Dropping both is what happens after a long pause, which counts as B's failure. But an idle B
cannot tell a short pause from sleep, and dropping after every sleep would drop most real replies. Asking afterwards, as above, finds nobody who knows.

So a fix must prevent one of the runs: no request may leave until **every** gateway has emptied its device since the VM sent it. Each gateway would answer with its clock, and write its read time into each datagram.
That is possible, and was not built. Every UDP flow and ping to the outside would then wait for the slowest gateway, and for a failed one until its failure is noticed. The same datagram would still pass if it waited one hop earlier.

**Review.** An independent reader (a model) accepts that no fix exists for a delay in the VM's kernel or in the outside. The device's backlog, the gateway and the switches' sockets are within the product's sight:
there a fix was rejected for its cost, or because a delay elsewhere has the same effect. Those cases are open bugs.

**Cost.** While a worker is paused with unread frames of a VM, new UDP and ICMP flows to that VM wait, for up to 2 s. If the responder's switch is wiped before it has either confirmed or replicated a flow, its replies pass only after the next request.

**Rejected.**
- Comparing arrival times with the entry's age. TUN devices have no timestamps, a lower bound would drop real replies, and an entry has no room for the time.
- Only the first step, as first proposed: the tentative entry still admitted every datagram.
- One watermark for each worker: one tenant's backlog would delay all tenants' opens.
- Waiting for a whole round of a device's 4,096 messages in every backlog: a VM's bulk TCP would delay each open to it by 0.25 s or more (calculated).

**Test.** `ReplyOrderTest`, `RemoteReplyOrderTest`, `ExternalReplyOrderTest` and `tests/e2e/datapath/test_stale_datagrams.py`. The audit's long pause is back.
`test_a_datagram_that_waited_briefly_at_a_gateway_is_no_reply` is expected to fail.
