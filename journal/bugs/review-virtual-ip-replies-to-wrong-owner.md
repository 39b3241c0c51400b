# Replies went to a virtual IP's previous owner

**Found by** an independent reviewer (a model).

**How it showed.** Two ports shared an address, and opened the same 5-tuple in turn. All replies on the second
connection went to the first port. A failback did the same to a connection with the standby.

**Cause.** Of two entries with one key, the switch chose the address's preferred owner. The oracle expected the same.

**Fix.** A handshake, a new entry or a delivered datagram marks the key's other connections as those of a previous
owner, which rank lower. The mark is replicated and decides only routing. A completed handshake also deletes the SYNs
that were sent to other owners, whose late SYN-ACK would take the route.

The oracle now expects the newest connection, and checks which port got the packet. Where it cannot tell which is newer,
as after a restore, it requires the packet if both connections must work.

**Cost.** A bit in the entry and one in the replica record. A holder of 0.2.0 drops it; a restore from such holders
alone chooses as before.

**Not chosen.** Deleting the other entries: a denied UDP flow could then reopen in reverse.

**Test.** `SharedAddressTest` and `ScenarioTest.NewConnectionToStandbyOwnerSurvivesFailback`.
