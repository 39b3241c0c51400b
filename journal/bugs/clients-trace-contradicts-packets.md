# `trace` contradicted the packets

**Found by** an independent tester (a model).

**Symptom.** A live ping's replies traced as denied, and unsolicited replies as passing. So did a SYN in the denied direction on a
reset connection's tuple. A connection whose address had gained another owner traced as denied.

**Cause.** `trace` had its own logic, which took every packet without an entry for an open. It did not parse ICMP as forwarding
does, and the destination's switch guessed what the source's would send.

**Fix.** An ICMP packet is built and given to the forwarding parser. The source's switch runs `ChooseRemotePort` and `PlanSend`,
as for a packet, and answers with the header. The controller passes that to the destination's switch, which runs
`FindRequirement`. A segment on a closed connection's tuple is a SYN. An ICMP error gets 400, because its fate depends on the
packet that it quotes.

Running the whole pipeline with its effects turned off was rejected: it would put a condition on each write in the packet path.

**Cost.** None. Until both switches are upgraded, the destination's assumes that the two ends agree.

**Test.** `tests/e2e/test_inspection_accuracy.py`, and `InspectionTest`.
