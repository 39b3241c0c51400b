# After a virtual IP had moved, a reconnection from the same source port timed out (open for connections that an owner opens)

**Found by** a review of the documented limits, and shown by an independent tester (a model). Release 0.3.0 connected.

**How it showed.** The VM that gets the SYN still has a socket on that 5-tuple, and answers with a challenge ACK. The RST that should answer it never came, in two cases.

| Case | Cause | State |
| --- | --- | --- |
| A client had a connection to each owner in turn, reboots, and connects to the first after a failback | The client's pin named the second owner, so its switch dropped the first one's challenge ACK | fixed |
| An owner with a connection fails, and its successor connects from the same port | The server's challenge ACK follows the pin to the failed owner | open |

**Fix.** An empty ACK passes from the port to which the local VM has sent a SYN on that 5-tuple. It cannot end the pinned connection. The VM's RST goes to that port if it has the challenge's number,
and not that of the pinned connection. Two tests had asserted the drop on the way to their check of that RST, and now assert the delivery.

**Why the second case is open.** To clear the server's socket, the successor's RST must end the former owner's connection, and "no other owner can reset it" is a promise. A failed VM and an idle one both send nothing,
so only a timeout could tell them apart. Disabling the failed owner's port states the fact, and the connection then opens. Letting the active owner replace a live connection, as Neutron does, would be a change of that promise.

**Cost.** One comparison for a RST on the slow path.

**Tests.** `ReusedTupleTest.ClientClearsTheActiveOwnersStaleSocket`. `known-new-owner-syn-times-out` in tests/open_bugs has the second case.
