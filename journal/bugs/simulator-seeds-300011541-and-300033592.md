# Two liveness violations in the simulator

**Found by** the simulator, at 4994a73. Later commits changed both runs, so each fix was applied to that commit, where its seed then passed.

## `--profile recovery --replay 300011541`

**Symptom.** A SYN from port 54 waits 1.6 s, after the oracle has decided that the port must be restored.

**Cause.** The port's wiped host lists switch-4, which answers pings but is cut off from the relays and never learns of
the listing. Two dead holders are delisted, which leaves switch-2 and switch-4. `FinishRestoreIfRead` needed a current answer
from both. [An earlier fix](upgrade-restore-waits-for-old-holder.md) covered only a port whose holders were all new.

**Fix.** A restore needs current answers only from the holders that it reads. No other holder may copy until this table is restored. It costs nothing.

**Test.** `ReplicaRetentionTest.RestoreDoesNotWaitForANewHolderThatLacksItsListing`.

## `--profile collisions --replay 300033592`

**Symptom.** A datagram from port 33 to a shared address goes to the preferred owner, port 40, and is denied. The oracle
requires it to reach port 47.

**Cause.** The oracle was wrong. Every switch is wiped by 16.1 s, and no entry remains. At 18.77 s a duplicate of
packet 2081, from before the wipes, reaches port 47. `Oracle::ObserveDelivery` set `passed_without_entry_at` for both ends,
although the sender's switch cannot know of it.

**Fix.** A datagram from before the sender's wipe or binding selects no owner for the sender. The oracle excuses nothing new: it judges the later datagrams against the preferred owner.

**Test.** `ScenarioTest.DuplicateFromBeforeTheSendersWipeSelectsNoOwner`.
