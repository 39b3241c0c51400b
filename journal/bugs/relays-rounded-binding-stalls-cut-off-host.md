# A restore across 16 generations stalled a cut-off host

**Found by** the fix of [an earlier bug](review-restore-stalls-cut-off-host.md), as its remainder.

**Symptom.** After `restore --min-generation 16`, a connection with one end on a cut-off host passed nothing in either direction.

**Cause.** The header and the entry round up a binding that 32 bits cannot express. The cut-off host took its own port's binding for a
later one, and its peer took it for the port's former host.

**Fix.** The cut-off host asks the sender for a verdict, which has the exact binding. If that equals its own, the port has had no other
binding up to the verdict's epoch, so it accepts every rounded binding up to there. The peer reads the exact binding from its policy
before it calls a sender a former host. Leases and verdicts are checked as before.

**Cost.** One round trip for each such port. No format changes.

**Test.** `test_a_restore_to_generation_16_keeps_the_connections_of_a_cut_off_host`, with either end first, and
`test_a_restore_to_generation_16_does_not_revive_a_former_host`.
