# A handover on a slow machine lets the lease lapse

**Found by** an independent tester (a model), in a recorded history.

**Symptom.** `node restart` of a switch whose round trips took 0.8 s, without loss, dropped the packets of established connections within its host for 2.3 s, as `lease_expired`.
At 0.2 and 0.5 s nothing was lost. From 0.5 s, the command also waits until its timeout and exits with 3, because it takes "is slow" for not ready. So one slow host ends a rolling restart.

**Cause,** inferred from the times. The new process inherits the leases but not the relay's connection. TCP, TLS and the subscription then take several round trips, which outlast the 1 s that remains of a lease.

**Fix.** If the running switch's links have a round trip of 200 ms or more, the new process opens its own before it takes over. Its first grant then takes one round trip, and packets wait for it.
The command no longer waits for "is slow" to end. Subscribing early was not built: two streams of updates would have had to be joined.

At first it waited only for the TLS handshakes. With 20% loss, two of four runs still lost about 70 packets, presumably because the last flight or the first message was lost, and datagrams repeat only what follows those.
It now waits for each relay's answer to a ping. Six runs with edits, at 0.3 to 0.95 s, with and without a leaf and 20% loss, lost nothing. The command took 4 to 8 s.

**Test.** `test_a_handover_on_a_slow_machine_loses_no_packet`.
