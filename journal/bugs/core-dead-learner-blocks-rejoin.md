# A dead learner kept every other member from rejoining

**Found by.** An independent tester (a model).

**How it showed.** With five members, one was killed while it was a learner. Another wiped member then waited for ever.

**Cause.** etcd 3.4 accepts one learner at a time, and nothing removed a dead one.

**Fix.** A member that cannot be added removes a learner that has been unreachable for 5 s. A learner has no vote, so that cannot change a quorum.

**Cost.** A learner that was only cut off must start its rejoin again.

**Test.** `test_a_dead_learner_does_not_block_another_rejoin`.
