# A TCP connection through a virtual IP's floating IP did not always stay with its owner

**Found by** an independent tester (a model), in a review of [the fix that passed segments on](known-floating-ip-diverts-connection.md).

**Promise.** api.md, "Addresses": an established TCP connection goes to the owner of its handshake, and no other owner can reset it.

**How it showed.** In each case the client is outside. Release 0.4.0 fails all of them.

| Trigger | Effect |
| --- | --- |
| A client had a connection to the primary. After a failover it reuses the 5-tuple for the backup, and then the primary claims the address again | The primary's VM got the backup's segments, and its RST reached the client |
| The connection's owner has the pair `10.0.9.0/24`, and another port gets `10.0.9.9` | The segments were dropped |
| The address has three owners, and the switch of a standby is dead | The segments were lost, and counted nowhere |
| A forged SYN on a former owner's 5-tuple reaches the active owner (found while fixing) | Its unfinished handshake captured the segments |
| A standby connects from a 5-tuple that the active owner has used (likewise) | The active owner got the SYN-ACK |

**Cause.** A segment visited the owners one after another, and the first with any entry for its 5-tuple took it. But an entry shows only that an owner once had a connection there.

**Fix.** `OwnerLocator` (`src/switch/pipeline/owner_locator.h`) replaces the chain. The active owner keeps a segment that has an exact number of its connection, and then the connection's later ones until the next edit.
It holds any other, and asks all owners at once, whatever their prefix. An exact number selects an owner without the other answers. Otherwise the latest handshake does, once all have answered.
Without either, the segment is dropped and counted once. TCP's retransmissions then arrive at an exact number, so a dead standby stalls nothing.

An entry has no numbers after a wipe or a migration, until its VM sends. It then waits only for the owners that may have been active since its handshake: those with a later claim or, if the address has
never been claimed, all whose prefix is as long.

**Cost.**
- A former owner's connection waits one round trip for its first segment, and after each edit of its project. It then takes one more hop, however many owners there are.
- A stray segment to a shared address costs a message to each owner, which counts toward the project's share of the classifier.
- If such an awaited owner's switch is down, a connection without numbers [probes its VM](floating-ip-dead-standby-stalls-active-owner.md) for them.
- Two messages (104, 105) and one flag of an entry. Until `upgrade finish`, no segment is passed on, as in 0.4.0.
- An established inbound segment takes three more comparisons on a loaded cache line.
  `ForwardFloatingIp/50000/24`, alternating with 0.4.0 on a busy machine: 4.55, 4.80 and 4.68 million packets a second there, and 4.53, 4.68 and 4.57 here. With [the leads' fixes](../leads-gateways.md): 4.63, 4.83 and 4.65, against 4.68, 4.68 and 4.64.

**Limit.** A port that is disabled, or has lost the address, [is not asked](floating-ip-disabled-owner-reset-by-other.md).

**Rejected.**
- A handshake deletes its 5-tuple at the other owners. The usual failover has a dead former owner, so the handshake cannot wait, and the deletions would have to survive that outage and wipes. A port that regains its pair later is not even known.
- A copy to each owner. Two entries would both deliver, and no switch would know whether to count a drop.
- Ordering by admission epochs alone. Every edit would make each connection wait for all owners, including a dead one.

**Tests.** `tests/e2e/gateways/test_virtual_ip_owners.py` has the first three rows. `FloatingIpTcpTest` has the others, wipes, and silent owners.
