# A saturated relay takes a leaf's slow link for a fast one (open)

**Found by** an independent tester (a model), in [the fix for saturated relays](overloaded-relay-lags-every-switch.md). 0.4.0 does not have it.

**Symptom.** With relay turns of 100 ms and a leaf at 1 Mbit/s, one tenant's group of 100,000 addresses made the leases of that leaf's hosts lapse, in 5 of 6 runs. Turns of 50 ms did not.

**Cause.** `FanOut::GetBudget` allows an acknowledgement 100 ms and eight turns, which is more than a slow link's queue takes.

**Why the fix stays.** Without it, the same saturation fences every host of a region, and lasts. This needs a slow link too, and ends with the update.

**Not tried.** Bounding the allowance by the rate that the link has shown. A unit test with 600 kB did not reproduce it.

**Test.** `relays-backlog-allowance-fences-slow-leaf` in tests/open_bugs.
