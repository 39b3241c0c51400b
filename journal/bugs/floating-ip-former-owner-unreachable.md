# A TCP connection through a virtual IP's floating IP does not always stay with its owner (open)

**Found by** an independent tester (a model), in a review of [the fix that passes segments on](known-floating-ip-diverts-connection.md).

**Promise.** api.md, "Addresses": an established TCP connection goes to the owner of its handshake, and no other owner can reset it.

**How it shows.** In each case the client is outside. Without the trigger, the owner of the handshake gets every segment.

| Trigger | Effect | Cause, in `src/switch/pipeline/external_inbound.cc` |
| --- | --- | --- |
| A client had a connection to the primary. After a failover it reuses the 5-tuple for the backup, and then the primary claims the address again | The primary's VM gets the backup's segments, and its RST reaches the client | The backup's handshake does not replace the primary's entry. Any entry at the active owner matches, and only a segment without one is passed on. A closed entry lasts 30 s, and that of a VM that crashed 5 days |
| The connection's owner has the pair `10.0.9.0/24`, and another port gets `10.0.9.9` | The segments are dropped as `no_connection` | `TryPassToNextOwner` visits only owners whose prefix is as long as the active owner's |
| The address has three owners, and the switch of the standby with the lowest port number is dead | The segments are lost, and counted nowhere, although both other hosts run | The chain visits the owners in order, and does not skip a host that is down |

**Age.** Release 0.4.0 fails all three tests, and delivers to the primary in the first. The chain adds one way to that row: with three owners, an open entry of an owner earlier in the chain gets segments that used to be dropped.
The chain stays, because without it every failover stalls all of the former owner's connections, with no reuse of a tuple.

**Fixed in part.** A closed entry now passes a segment on, unless it acknowledges one of the last 16 MiB that the VM sent in that connection. A SYN, and a segment to an address without another owner, are handled as before.
The backup's numbers fall into that range for 1 in 256 connections, and the entry then still captures them. An open entry does so always: a wrong guess there would stall a live connection. The check reads flags of an entry that is already loaded, and was not timed.

**To try.** Let a handshake delete its 5-tuple at the other owners, which would remove the cause. Visit the owners of shorter prefixes last. Send a copy to each owner, and count no drop for a copy.

**Tests.** `tests/e2e/gateways/test_virtual_ip_owners.py` has one for each row. They are expected to fail, except for the closed entry, which `FloatingIpTcpTest.ClosedEntryCapturesNoSegmentOfAnotherOwner` also shows.
