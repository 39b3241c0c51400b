# A port that had left a dead host stopped accepting TCP connections after 65,536 had closed

**Found by** an independent tester (a model).

**Symptom.** A host and two of its holders were killed, and its port migrated. After 70,000 short connections, 0 of 5 SYNs arrived, with 6 live connections.
A project with a small quota was refused earlier, after 2.25 times that quota.

**Cause.** While a holder is deferred, each handshake leaves a pin that overrides that holder's entry, and none expired. At 65,536 tombstones, handshakes waited for the dead holders again.
By the code, a busy port that had inherited so many pins never asked for the deferral.

**Fix.** That limit is gone. Once a port has more tombstones than its allowance, one replicated *listener override* for each server address and port replaces the pins of closed connections, which then expire as usual.
It voids each deferred entry that was opened from that address and port, and those are all that such a handshake can have reversed. It is an ordinary pin whose key has zeros for the other end, so no format changes.

| Option | Result |
| --- | --- |
| Bound the pins by the quota. | It only postpones the outage. |
| Delist the deferred holders at the limit. | Rejected: they may have the only copies. |
| A Bloom filter of the keys. | Not built. Witnesses would need it too, which takes a new message and a new part of the table, and it fills up. |

**Cost.** A returning holder can bring back an entry whose 5-tuple a closed connection has reused in the same direction. It has the right orientation, and lasts until its timeout.
A connection whose only copy is deferred is lost if its *source* address and port have since accepted connections.

**What remains.** Pins stay for deleted connections, and until cluster version 5. They are bounded by the quota. They would stay for SNAT connections too, but none opens during a deferral:
`AllocateSnatPort` waits for the whole restore (`KnownIssueSnatConnectionOpensAfterAWipeBesideTwoDeadHolders`). The simulator's and the model's runs are too short to create a listener override.

**Tests.** `ClosedConnectionsLeaveRoomForNewOnes`, and `ReturningHoldersReviveNoEntryThatAClosedConnectionHasReversed`, which fails if a later table ignores the override.
