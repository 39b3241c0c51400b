# A reversal waited for a whole relay outage after a restart

**Found by** the developers, who had documented it.

**Symptom.** If a change of holders was uncommitted when the relay majority failed, and the port's switch or the departing holder then restarted,
reopening a tuple in the opposite direction waited until the relays returned. So it did if only the holder had learned of the commit.

**Cause.** The policy has only the newest placement. The committed one before it lived in the process's memory.

**Fix.** Each partition's last placement is saved in the table, before the switch acts on it. A restarted host uses that list while the newest is
uncommitted, and a departing holder goes on serving the saved binding. Both then behave exactly as if they had not restarted. A host with an uncommitted placement
pings its silent holders, and a pong carries the committed epoch.

**Cost.** 256 bytes for each port and replica, in pages with a new tag. The format's version stays 2: such pages are optional, and 0.2.0 frees them.
Three remaining cases were [fixed later](reversal-waits-for-holder-without-replica.md).

**Tests.** `DelistingTest.ReversalUsesTheCommittedHoldersAfterRestarts` and `HostLearnsOfACommitFromTheDepartedHolder`.
