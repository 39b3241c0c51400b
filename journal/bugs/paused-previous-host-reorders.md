# A migration from a paused switch reorders a connection

**Found by** an independent tester (a model), in a recorded history.

**Symptom.** A switch with several workers was paused for 0.4 s while its port migrated and kept its `udp_address`. The VM got packets 11 to 20, and then 1 to 10.

**Cause,** by reading. A resumed worker drains its socket before the first worker applies the migration. Its lease is still valid, so it delivers the packets itself, and the new host cannot [drop them as overtaken](redirected-packet-overtaken.md).

**Open.** No code was tried. A worker that detects a pause would have to wait for the pending control input, which delays every tenant after each scheduling delay.

**Test.** `test_a_resumed_previous_host_does_not_reorder_packets` is expected to fail. It needs a race.
