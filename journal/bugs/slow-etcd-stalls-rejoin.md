# Slow commits stalled the rejoin of an etcd member

**Found by** a developer (a model): `test_two_lost_disks_recover_by_themselves[lagging]` timed out once on a loaded machine.

**How it showed.** The member did not log its promotion within 30 s. With ten clusters on four busy cores, 2 of 10 runs failed, and as many
with 0.2.0.

**Causes.** Each takes a timeout for a failure.

1. `MemberPromote` took effect after its 1 s timeout. The member voted, but never logged that (one of the four runs).
2. A member proves the others' quorum by a write, which had 500 ms. With slower commits it waited up to 18 s to join. As a learner it then
   gave up after one failed round of that check, and discarded its data (three runs).

**Fix.** The member also logs the promotion when its own status shows it. The write has 2 s if the asked member has a leader, and a learner gives up
after 6 s without a quorum instead of 2 s.

**Cost.** If a second disk is lost during a rejoin, the repair starts up to 4 s later. A write that an election drops costs 1.5 s more.

**Failed attempts.** The first guess was a relay that does not vote yet; no log showed that. Logging only by the status lost the line when
the member was restarted right after its promotion. With 30 clusters on four cores, etcd's 100 ms election timeout keeps most from starting, in either
version, so that load says nothing.

**Test.** `tests/e2e/test_etcd_promotion.py` shows the first cause. The second has no test of its own, and the gain of its fix is not measured:
at the load of the later comparison, neither version failed.
