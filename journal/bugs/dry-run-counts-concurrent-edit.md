# A dry run counted connections that another edit had just allowed

**Found by** an independent tester (a model).

**Symptom.** The dry run of a new allow rule reported that it would cut connections, if another client deleted a deny rule during the scan.

**Cause.** Whether a connection passes now came from the switch's live policy, and whether it would pass afterwards from a copy taken before the scan. Only ports that the copy lacked were excepted.

**Fix.** A connection counts only if the copy without the edit allows it.

**Cost.** One more verdict for each connection that would be cut.

**Test.** `QueryServiceTest.DryRunOmitsConnectionsThatAConcurrentEditAllows`.
