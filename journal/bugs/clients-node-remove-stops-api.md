# With one relay cut off, removing another stopped the whole API

**Found by** an independent tester (a model).

**Symptom.** `node remove` or `relay remove` wrote a set of two relays, of which one was cut off. It could not commit, so every request
got 503 until that relay returned. `relay add` with a wrong address did the same while a relay was down.

**Cause.** Only `node remove` checked for a majority, and it asked whether the relays listen, not whether the controller reaches them.

**Fix.** The controller refuses a change with 409 unless it reaches a majority of the new set. If that needs the added relay, it connects
to it first, and its router repeats the request meanwhile. `node remove` keeps its check, for controllers of 0.2.0.

**Cost.** Such an addition waits for the relay's answer, or for 2 s.

**Limits.** A relay that fails during the change, or was cut off less than 1 s earlier, can still leave the new set without a majority.

**Test.** `test_a_relay_set_without_a_reachable_majority_is_refused` and `RelaySetWithoutAReachableMajorityIsRefused`.
