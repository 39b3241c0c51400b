# Flow records counted packets that an ingress limit had dropped

**Found by** a code review (a model).

**How it showed.** A record had 500 reply packets, of which the VM had got 20.

**Cause.** Four callers counted a packet before `Ingress::DeliverPacket` could drop it.

**Fix.** That function counts, after its last drop. Packets that are too big or forged are no longer counted either, and forged ones no longer use the limit. A packet that the switch splits counts as its fragments.

**Cost.** None.

**Not changed.** A dropped FIN or RST still changes the entry's TCP state. That selects only a timeout, and its sender has closed the connection.

**Test.** `MeteringTest.FlowLogCountsOnlyWhatAnIngressLimitPasses`.
