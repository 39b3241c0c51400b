# A delayed copy of its own request undid `node add relay`

**Found by** an independent tester (a model).

**Symptom.** A controller was paused as the command sent its first `PUT /v1/relays`. The command went on with another controller and exited with 0.
The resumed controller then executed that request, which unregistered the new relay. After the runbook's `node remove`, one relay's failure stopped edits.

**Cause.** The cluster commands have their own API client, which repeated writes without an `Idempotency-Key`. The same went for registering and
removing hosts and for unbinding ports.

**Fix.** Each of its writes has a key.

**Cost.** Every `up` stores the responses to its registrations for an hour.

**Test.** `test_a_delayed_request_does_not_unregister_an_added_relay`.
