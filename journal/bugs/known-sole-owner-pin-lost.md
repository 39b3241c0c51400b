# After one wipe, a virtual IP's next owner got the replies of the first owner's flow

**Found by** the model of pins, which counted it as a limit. An independent tester (a model) showed it on real processes.

**Symptom.** An address pair's only owner opened connections, and the server's switch was wiped at once. A second owner then got the datagrams, and the segments reached nobody.

**Cause.** A sole owner's pin was used before it was replicated.

**Fix.** Unless the address is that port's fixed IP, the packet that opens the connection waits until every restore would read the pin.

**Cost.** One round trip for each such open, also through an appliance that has a prefix as its pair.

**A fixed IP that becomes another port's pair after such a wipe.** Waiting there would cost every open a round trip. But only the pin of the port with the fixed IP can have been lost.
So after a restore, an unpinned TCP segment for such an address waits until that port and the active owner have said whether they have the connection (`PinRecovery`). Every other segment has a pin, so none of those waits.

**Still open** for other protocols, while the flow's own VM is silent. An unpinned datagram may also be the first of a new flow, so the same wait would stop new UDP flows to the standby when the VM with the fixed IP fails
within minutes of a client's migration. That is the ordinary failover, and far likelier than this bug, so it was not built.
A port that has not been written since release 0.3.0 does not say which of its addresses are pairs, so all count as fixed.

**Tests.** `PinOfAnAddressPairSurvivesAWipeAtAnyTime`, and the model's variant `exempt_address_pair`. `LostPinTest` has the fixed IP, and its datagram test is expected to fail.
