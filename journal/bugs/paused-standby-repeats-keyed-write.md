# A standby that resumed after a minute ran keyed writes twice

**Found by** an independent tester (a model).

**Symptom.** A standby was paused during a burst of writes. The clients repeated them elsewhere at once, and later deleted those rules.
The standby resumed after the keys had expired, and 51 to 77 of 120 deleted allow rules returned.

**Cause.** A request's age was checked on the HTTP thread, and then against a deadline that began when the main thread took it. One that waited between
the two, or in the link's buffer, had no age.

**Fix.** A request has its arrival time, and the active controller refuses one that is over 45 s old. Any check in the standby alone could be followed by the pause.
Heartbeats carry the server's monotonic clock, so the standby converts the time without synchronized clocks. A delayed heartbeat only makes a request seem older.

The first version omitted the time in the socket buffer, as another tester (a model) showed with a pause of 59.5 s and a partition. A connection's timer now fires
every 5 s, and its lateness counts as age: `test_the_time_in_a_paused_controllers_socket_counts_as_age`.

**Cost.** Two optional fields on the link. Forwarding a body may take at most 45 s. An active controller of 0.2.0 does not check.

**Test.** `test_a_resumed_standby_executes_no_old_request` and `RequestRouterTest.ARequestThatArrivedBeforeALongPauseIsNotExecuted`.
