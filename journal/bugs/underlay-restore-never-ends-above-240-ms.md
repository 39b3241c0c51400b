# Above a round trip of 240 ms, a restore never ended

**Found by** an independent tester (a model).

**Symptom.** A port that migrated to a host 260 ms away was still restoring after 20 s, although every request was answered.

**Cause.** When a holder became silent, after 240 ms, the stream closed and discarded the round's answers. Each close also restarted the read
or the fill, so heavy loss had the same effect on a large table.

**Fix.** Silence no longer closes the stream. The round stays outstanding, outside the window and with only its first and last message repeated.
The stream closes after 25 attempts, and only if changes are queued behind the round. The first timeout of a round also includes the
round trip, estimated as the least of the last three rounds' times, so that a distant holder does not count as silent.

**Other options.** Scaling the timeouts by the open's time alone: an open that waited for a holder's restart would delay every later delisting.

**Cost.** The log of changes is kept for 2.3 s instead of 0.24 s behind a silent holder. A distant holder's failure is noticed one round trip later.

**Tests.** In `SlowUnderlayTest`: `WipeMigrationAndReversalEndAtLongRoundTrips` and `RestoreAndRefillEndDespiteHeavyLoss`.
