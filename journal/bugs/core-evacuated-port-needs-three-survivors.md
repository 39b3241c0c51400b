# An evacuated port accepted no TCP connection while only two of five hosts ran

**Found by** an independent tester (a model).

**Symptom.** A host and two of its holders were killed, and its port migrated to a survivor. No SYN arrived in 23 s. With six hosts they did.

**Cause.** `NeedsDeferral` required as many other holders as a delisting does, which is two from five hosts on, although a deferred holder keeps its replica.

**Fix.** One other holder is enough.

**Cost.** Until a third switch runs, such a port's new connections have two copies, as in a cluster of up to four hosts.

**Not changed.** A lone survivor opens no connection. Both of its ends would be on that host, and no switch could hold a copy that survives its wipe.

**Test.** `TwoOfFiveHostsOpenConnections`.
