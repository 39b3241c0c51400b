# A large `apply` never committed over a slow link

**Found by** an independent tester (a model).

**How it showed.** At 4 Mbit/s and 100 ms, a request of 3.4 MB failed after 32 s although every controller was healthy.

**Cause.** The liveness check allowed 120 ms for three round trips, so the request was uploaded to all controllers at once. Each attempt
also ended after 12 s, even while bytes flowed.

**Fix.** The check also allows three times the fastest response so far, and passes if the request itself makes progress. An attempt ends
after 12 s without progress, or at `--timeout`.

**Cost.** Leaving a paused controller takes three response times longer. The server still allows 60 s for one request.

**Test.** `test_write_to_a_distant_controller_is_sent_once`, `TransportTest.HttpStallTimeoutEndsOnlyARequestWithoutProgress`.
