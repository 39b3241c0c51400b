# A previous owner regained a UDP flow when its hint was lost

**Found by** a developer (a model), while fixing [the TCP case](previous-owner-resets-connection.md).

**Symptom.** A switch had an entry for one owner of an address, and only a routing hint for the owner with the latest datagram.
After a restart of that switch, replies went to the first.

**Cause.** Hints are in private memory, and the first owner's entry did not record that the flow had left it.

**Fix.** A hint gives the other owners' datagram entries the previous-owner mark, and makes their next use ask the owners.

**Cost.** One replicated change for each such entry.

**Test.** `LostOwnerTest.PreviousOwnerDoesNotRegainAFlowWhoseHintIsLost`.
