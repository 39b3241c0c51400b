# A restarted leaf adopted relays that had been removed

**Found by** an independent tester (a model).

**How it showed.** After all three relays had been replaced, `down` and `up` left every leaf without a relay, and `up` failed.

**Cause.** A relay that replays the log names the relay set of the epoch that it has reached. The leaf took that set and closed its links to
the current relays. A relay that replayed from its peers did the same, and then needed a controller.

**Fix.** Only a relay with a fresh lease, which has caught up, can remove relays from a leaf's set; any other can only add some. A relay
keeps its configured peers until its first lease, and counts no vote of a peer outside its set.

**Cost.** A starting relay retries configured relays that are gone until its first lease.

**Test.** `LeafKeepsItsRelaysWhileTheyReplayAnOldRelaySet` and `RelayReplaysAnOldRelaySetWithoutAController` in `partial_failure_test.cc`.
