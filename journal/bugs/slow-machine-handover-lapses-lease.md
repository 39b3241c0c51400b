# A handover on a slow machine lets the lease lapse

**Found by** an independent tester (a model), in a recorded history.

**Symptom.** `node restart` of a switch whose round trips took 0.8 s, without loss, dropped the packets of established connections within its host for 2.3 s, as `lease_expired`.
At 0.2 and 0.5 s nothing was lost. From 0.5 s, the command also waits until its timeout and exits with 3, because it takes "is slow" for not ready. So one slow host ends a rolling restart.

**Cause,** inferred from the times. The new process inherits the leases but not the relay's connection. TCP, TLS and the subscription then take several round trips, which outlast the 1 s that remains of a lease.

**Open.** No code was tried. The new process could subscribe before it takes over.

**Test.** `test_a_handover_on_a_slow_machine_loses_no_packet` is expected to fail.
