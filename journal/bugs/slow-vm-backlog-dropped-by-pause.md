# A pause dropped the backlog of a slow VM

**Found by** a test run by a model.

**Symptom.** After a switch was paused for 2.5 s, it dropped 2,494 queued packets as `lease_expired`.

**Cause.** The writer resumed before the switch had a new lease, and took that for a refusal of each message.

**Fix.** It waits up to 2 s for a lease, as a held packet does. It still writes nothing without one, or after the limit of 10 s.

**Cost.** On a cut-off host, a slow VM's packets with newer stamps can wait behind such a message, for at most 2 s in 10 s.

**A later fix.** A second pause within 10 s still dropped the backlog, because the wait was used up. A lease for the awaited epoch now resets it, and it counts retries instead of
elapsed time, which a pause does not raise. A write that a pause voids just before its system call is judged once more.
`MessageWaitsForALeaseAfterEachPause` and `VoidedWriteIsJudgedAgain` cover those.

**Test.** `test_backlog_of_a_slow_vm_survives_a_pause` and `SlowTunWritersTest.InheritedMessageWaitsForTheFirstLease`.
