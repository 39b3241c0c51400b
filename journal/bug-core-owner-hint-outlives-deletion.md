# After `delete-connections`, a UDP flow kept going to an owner that denies it

**Found by** an independent tester (a model).

**Symptom.** A blocked flow to a virtual IP's standby was deleted while its client kept sending. Later datagrams still went to the
standby and were denied, although the preferred owner allows them. Nothing was listed.

**Cause.** The client's switch deleted first. Its next query found the standby's entry and recorded a routing hint, which outlived
that entry by 180 s.

**Fix.** A datagram that only a hint routes asks that owner again once the hint is 250 ms old. The hint is erased if the owner has
no entry. A silent owner keeps it.

**Cost.** Such a flow waits one round trip every 250 ms while its owner sends nothing. A silent owner costs 250 ms once, then 20 ms.

**Limits.** The old hint can still route datagrams for about 250 ms after the deletion. If the standby allows the flow, a datagram
in that time opens the new flow there, and it stays there.

**Test.** `SharedUdpAddressTest.HintDoesNotOutliveTheOwnersEntry`.
