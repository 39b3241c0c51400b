# After one wipe, a virtual IP's next owner got the replies of the first owner's flow

**Found by** the model of pins, which counted it as a limit. An independent tester (a model) showed it on real processes.

**Symptom.** An address pair's only owner opened connections, and the server's switch was wiped at once. A second owner then got the datagrams, and the segments reached nobody.

**Cause.** A sole owner's pin was used before it was replicated.

**Fix.** Unless the address is that port's fixed IP, the packet that opens the connection waits until every restore would read the pin.

**Cost.** One round trip for each such open, also through an appliance that has a prefix as its pair.

**Still open.** A fixed IP that becomes another port's pair after such a wipe, while its own VM is silent on the connection. Waiting there would cost every open a round trip.
Asking the owners, as in the upgrade window, would stop new UDP flows to an address whose first owner is dead. Neither was built.
A port that has not been written since release 0.3.0 does not say which of its addresses are pairs, so all count as fixed.

**Tests.** `PinOfAnAddressPairSurvivesAWipeAtAnyTime`, and the model's variant `exempt_address_pair`.
