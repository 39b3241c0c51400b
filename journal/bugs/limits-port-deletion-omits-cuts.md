# A port's deletion lost the `cut` records of a mass revocation

**Found by** an independent tester (a model).

**Symptom.** Of 192,000 cuts, about 75,000 were omitted as `rate_limit`.

**Cause.** The sweeper deleted the entries ahead of the rate-limited scan, and their cuts then exceeded the burst.

**Fix.** The sweeper leaves a logged entry that may be owed a cut while the project's records are deferred. That also covers an idle flow's expiry and
a deleted floating IP.

**What remains.** `delete-connections`, and a packet that finds such an entry, cannot wait. Their cuts are omitted and counted beyond the burst.

**Cost.** The entries stay in the table until their cuts are written, 19 s for 192,000 at the default rate.

**Tests.** `FlowLogTest.DeletionOfTheRespondersPortDefersItsCutsToo`.
