# Datagrams of 0.3.0 could be replayed without limit after the upgrade

**Found by** an independent tester (a model).

**Symptom.** Ten copies of a datagram that was recorded before the upgrade all reached the VM after it. Only `rotate tunnel-key` ended that.

**Cause.** That format has no sequence numbers, and `OpenSealed` decoded it at any cluster version. Its peer messages took the same branch.

**Fix.** After the raise a switch accepts each such datagram once, by its tag (`PreviousFormatTags`), and refuses the format after 200,000. Equal packets
can have equal tags, so the check begins 2 s after the switch has learned of the raise, by when every reachable peer has changed its format. A process
that starts after the raise has no such period. As in the new format, a restart lets a replay pass once more.

**Rejected.** Refusing the format some time after the raise. A switch that was cut off through the raise would lose its packets until a peer's datagram
reached it, and the time would have to be stored with the table.

**Cost.** One relaxed load for each batch. A switch that has missed the raise loses the second of two equal datagrams within 67 ms, until it hears from any peer.

**Test.** `UpgradeTest.PreviousFormatIsAcceptedOnceAfterTheRaise`.
