# A killed switch dropped every queued packet between two public addresses

**Found by** an independent tester (a model).

**How it showed.** With any edit during an outage of 0.3 s, none of 50 datagrams to a floating IP arrived, and all 50 to the private address.

**Cause.** Such a packet needed a lease for its sender's epoch, and a new process has only newer ones. Nothing could judge the sender's half again.

**Fix.** The packet waits for a [hairpin query](known-hairpin-two-epochs.md), and uses the answer's epoch.

**Cost.** One query for each flow and replay of the backlog.

**Rejected.** Asking only whether the sender's tenant is unchanged would still drop allowed packets after that tenant's own edits.

**Test.** `HairpinTest.BacklogOfAKilledSwitchSurvivesAnEdit`.
