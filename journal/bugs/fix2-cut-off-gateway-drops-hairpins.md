# A cut-off gateway lost allowed hairpin packets during edits, and let a denied one pass

**Found by** an independent tester (a model). [The fix for two epochs](known-hairpin-two-epochs.md) caused the loss, and it was never released.

**How it showed.** With an edit every 50 ms, 2,426 of 2,509 datagrams were lost as `lease_expired`. A packet that no epoch allowed passed if an edit and its undo reached the receiver in one update.

**Cause.** A packet that crossed an edit of its receiver waited 2 s for an answer that the gateway was too old to give. The later ones waited behind it, and crossed further edits.
The receiver's shortcut trusted `last_change`, which an update does not raise if its edits cancel each other.

**Fix.**

1. A later packet of the same flow, source port and orientations that has a common epoch answers the query for the earlier ones. Unlike a packet that only has the same address, it cannot be from the address's next owner.
2. That left single packets. A query now names the lowest useful epoch, and a gateway that lacks it passes the query on to the sender's host. That host answers with its half's verdict, and the range of epochs for which it holds.
   The receiver judges its own half, and uses the newest epoch in both ranges. A gateway at which one of the two tenants lags does the same.
3. Those ranges, and the shortcut, begin at the tenant's last update on that host (`LocalPort::last_update`), whether or not it changed anything.

**Cost.** A packet whose sender is ahead of the gateway waits for a query after any edit of the receiver's tenant, and not only of its port. Behind a gateway that lags, that takes three hops instead of two.
If the sender's host is cut off too, the flow stalls, as promised for that case.

**Rejected.** Raising `last_change` for every update with several edits would revalidate all of a tenant's connections in each burst.

**Test.** `HairpinTest.LaterPacketAdmitsOneThatCrossedAnEditBehindACutOffGateway`, `SinglePacketThatCrossesAnEditPassesBehindACutOffGateway` and `EditAndUndoInOneUpdateDoNotCombine`.
