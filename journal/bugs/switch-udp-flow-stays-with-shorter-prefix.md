# A live UDP flow never reached a re-created port

**Found by** an independent tester (a model).

**How it showed.** While a port was deleted, one datagram went to a gateway that owned 0.0.0.0/0. The flow stayed with
the gateway after a new port had the address.

**Cause.** An entry kept its remote port for as long as that port could receive.

**Fix.** A flow of any protocol but TCP leaves its remote port if the local VM opened it and a bound, enabled port has a
longer prefix. Revalidation detects that and takes the entry off the fast path. A TCP connection cannot survive such a
move, so it stays, and replies still go to the port that opened their flow.

**Cost.** One port lookup when such an entry is revalidated.

**Not chosen.** Moving only unanswered flows. A restored entry does not show whether it was answered, and a gateway may
answer a ping.

**Test.** `RoutingTest.OnlyADatagramFlowMovesToANewOwnerWithALongerPrefix`.
