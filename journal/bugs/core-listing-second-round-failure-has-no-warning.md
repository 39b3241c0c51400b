# `connections` did not name a host that failed in its second round

**Found by** an independent tester (a model).

**Symptom.** A listing showed 1,667 of 4,000 records and advised a higher `--limit`, after a switch was killed between the two rounds.

**Cause.** The second round's failures were discarded.

**Fix.** Listings, flows and drops share [`fan_out.h`](../../src/control/inspection/fan_out.h), which keeps the failures of every round.

**Tests.** `test_listing_names_a_host_that_fails_between_two_rounds`.
