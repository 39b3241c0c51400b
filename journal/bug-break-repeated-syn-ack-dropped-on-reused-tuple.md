# After a migration or wipe, a repeated SYN-ACK to a shared address is dropped on a reused tuple (open)

**Found by** an independent tester (a model). It is a regression of [the SYN-ACK's check](bug-core-syn-answer-reaches-previous-owner.md).

**Symptom.** An owner reuses an unclosed tuple, its final ACK is lost, and the server migrates or is wiped. The connection hangs.

**Cause.** The new handshake is not replicated, so the restored entry has the earlier connection's number.

**Fix.** Not yet applied: `Tracker::CompleteHandshake` should mark a responder's entry as changed if the handshake changes that number.
That passed the test below and 1,000 seeds.

**Test.** `test_a_repeated_syn_ack_passes_on_a_reused_tuple_after_a_migration`, expected to fail.
