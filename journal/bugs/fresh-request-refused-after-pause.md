# A new request got a 503 on a connection that was idle during a pause

**Found by** an independent tester (a model).

**Symptom.** A controller was paused for 51 s. Four seconds after it had resumed, a write on an existing connection got "not executed".

**Cause.** The [fix for a repeated keyed write](paused-standby-repeats-keyed-write.md) counts a pause as the age of a connection's next request,
and did so even if the socket was empty after the pause.

**Fix.** The connection's timer clears that duration if no request has begun and the socket is empty.

**Rejected.** Closing the connection, which fails the same request for a client that does not check its socket first.

**Cost.** One `poll` every 5 s for each idle connection.

**Test.** `TransportTest.HttpRequestThatArrivesAfterAPauseHasNoAge`.

The first fix missed a connection's first request, as another tester (a model) showed. The test now has that case too.
