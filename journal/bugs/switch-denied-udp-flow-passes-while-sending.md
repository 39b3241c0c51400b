# A denied UDP flow passed again although its VMs never stopped sending

**Found by** an independent tester (a model).

**How it showed.** A flow's rule was deleted, and the opposite direction was allowed. The client sent until second 70
and the server from second 66. At second 252 both directions passed again. The simulator's `recovery` seed 7258169 was
the same fault.

**Cause.** Only an entry's own VM extended a blocked entry. The server's had expired, so the client's alone refused the
server's datagrams, and it expired while it did so.

**Fix.** A refused inbound datagram extends a blocked entry of any protocol but TCP. The oracle had the same omission;
it now reports a blocked entry that expires while it refuses datagrams.

A switch without an entry forwards a datagram only if the rules allow either orientation. While they allow neither, only
a VM that still has its entry keeps the flow blocked.

**Cost.** One store on the slow path.

**Not chosen.** Excusing the seed's report in the oracle, as an expiry at a host that was unaware of a migration. The
seed passes without that.

**Test.** `ScenarioTest.DeniedUdpFlowStaysDeniedWhileItsVmsSendInTurn`, and the seed.
