# A switch stayed unhealthy after it had gained 48,400 ports

**Found by** a CI run on a machine that also ran other clusters.

**Symptom.** In a cluster of two hosts, the switch had applied every binding, but its `/healthz` failed for the next 30 s. Its leases lapsed repeatedly, after 1.1 to 1.7 s without a grant.
In one of three further runs, the test failed because a packet was not delivered.

**Open.** The cause was not traced, and no fix was tried.

**Test.** None. Both failures were in the set-up of the expected-to-fail test of a [flood from sparse port numbers](bug-flood-among-interleaved-ports.md), which 5413df7 has.
Accepting the timeout there as a known issue could have hidden a crash, as a second reader (a model) noted. That test did not reliably fail for its own reason, so it was removed.
