# A claim of a virtual IP stalled the former owner's connections through its floating IP

**Found by** a review of the documented limits, and shown by an independent tester (a model).

**How it showed.** After a second VM had claimed the address, the first one's connection from the outside passed nothing, while one from its network continued. Its segments were `no_connection`.

**Cause.** A gateway keeps no state, and sends every packet to the active owner, whose switch has no entry.

**Fix.** That switch passes a TCP segment without a connection on to the address's other owners, one after another, as a redirected packet. Each judges it by its own entry and rules, and the last counts the drop.
The order of their numbers ends the chain, even if the hosts disagree on the active owner. Routed IPv6 takes the same path. Other flows move to the active owner, as before.

**Cost.** Such a connection's inbound segments take one more hop for each owner before theirs, and need those switches. A stray segment to a shared address visits all of its owners, up to 16.
Only owners whose prefix is as long as the active one's count, so a port with the pair `0.0.0.0/0` gets none.

**Rejected.** Copies to all owners would count a drop at each but one. Pins at the gateways would be lost with a gateway.

**Since replaced** by [a query to all owners](floating-ip-former-owner-unreachable.md).

**Test.** `FloatingIpTcpTest.ConnectionStaysWithTheOwnerOfItsHandshake`.
