# A TCP connection through a virtual IP's floating IP does not always stay with its owner (open)

**Found by** an independent tester (a model), in a review of [the fix that passes segments on](known-floating-ip-diverts-connection.md).

**Promise.** api.md, "Addresses": an established TCP connection goes to the owner of its handshake, and no other owner can reset it.

**How it shows.** In each case the client is outside. Without the trigger, the owner of the handshake gets every segment.

| Trigger | Effect | Cause, in `src/switch/pipeline/external_inbound.cc` |
| --- | --- | --- |
| A client had a connection to the primary. After a failover it reuses the 5-tuple for the backup, and then the primary claims the address again | The primary's VM gets the backup's segments, and its RST reaches the client | The backup's handshake does not replace the primary's entry. Any entry at the active owner matches, and only a segment without one is passed on. A closed entry lasts 30 s, and that of a VM that crashed 5 days |
| The connection's owner has the pair `10.0.9.0/24`, and another port gets `10.0.9.9` | The segments are dropped as `no_connection` | `TryPassToNextOwner` visits only owners whose prefix is as long as the active owner's |
| The address has three owners, and the switch of the standby with the lowest port number is dead | The segments are lost, and counted nowhere, although both other hosts run | The chain visits the owners in order, and does not skip a host that is down |

**To try.** Let a handshake delete its 5-tuple at the other owners, or match a segment's numbers before an entry claims it. Visit the owners of shorter prefixes last. Send a copy to each owner, and count no drop for a copy.

**Tests.** `tests/e2e/gateways/test_virtual_ip_owners.py` has one for each row. They are expected to fail.
