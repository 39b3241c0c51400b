# A migration reset a tenant's hits and drops

A second tester's report of [the same bug](clients-counters-lost-or-miscounted.md).
