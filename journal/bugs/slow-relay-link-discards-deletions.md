# A relay with a slow controller link discards deletions of connections

**Found by** an independent tester (a model).

**Symptom.** The link from the controller to one relay had a delay of 150 or 300 ms, and another project made 50 edits a second. `delete-connections` exited with 3,
"host-0 (no answer)", and the connection kept flowing. At 300 ms, 5 of 6 attempts failed, although `status` reported no problem. At 1 s the switch leaves that relay, and the deletion works.

**Cause.** A deletion's `fencing_epoch` is the controller's head. A relay whose own head is higher discards the query as a replaced controller's. But the gap filler fetches
the same controller's later records from the other relays within about 110 ms, so nearly every copy of the query arrives behind the head.

**Not fixed.** No code was tried. The fence must stay, because it keeps a replaced controller's deletion from running late. A fix needs the controller's term in the query,
which changes the protocol. The command reports its failure, so no answer is wrong.

**Test.** `test_a_deletion_passes_a_relay_with_a_slow_controller_link` is expected to fail. It passes without the edits, and without the delay.
