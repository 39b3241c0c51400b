# Beside a dead appliance, a wipe stalled an ordinary VM's downloads for good

**Found by** an independent tester (a model), in a review of [the search for a segment's owner](floating-ip-former-owner-unreachable.md). No release had the code.

**How it showed.** A port with the pair `0.0.0.0/0` had a dead switch. After the wipe of a server's switch, its downloads to the outside passed nothing.

**Cause.** The restored entry took its number from the VM's retransmission. The client acknowledged more than that, which counted as another connection's segment, and waited for the appliance.

**Fix.** An acknowledgement may be as far ahead of the entry's number as behind it. The segment still needs one exact number.

**Twin.** A RST or ICMP error for the SYN-ACK of an unfinished handshake waited for the appliance too. Its exact number now suffices.

**Tests.** `FloatingIpTcpTest.AcknowledgementBeyondARetransmissionNeedsNoOtherOwner` and `ResetOfAnUnfinishedHandshakeNeedsNoOtherOwner`.
