# A killed switch undid an edit that it had reported as enforced

**Found by** an independent tester (a model).

**How it showed.** After `wait=enforced` had returned for a denial, the switch was killed and started. It delivered 20
of 20 denied segments.

**Cause.** An update is reported before the policy cache has it. The next process loaded the older policy, and a peer
granted it a lease for that epoch.

**Fix.** The table, which outlives the process, records the last applied update that was not a watermark. A new process
raises the epoch of every lease to that one, so both gates stay closed for older verdicts. That also covers an older
`state_dir` and a cache that cannot be written. A newer stamp from the other end still opens the delivery gate.

**Cost.** One field at the end of the table's header, which is zero in a table of 0.2.0; the highest applied epoch then
stands in. A switch that lost an update and is cut off stalls its same-host connections at once, not after 1.8 s.

**Not chosen.** Writing the cache before the report would put the disk on the edit path. Using the highest applied epoch
would stall a switch for an uncommitted watermark, which changes nothing on it.

**Test.** `OldPolicyTest.AppliedDenialStaysEnforcedUnderAnOlderLease`.
