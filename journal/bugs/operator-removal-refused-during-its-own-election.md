# `node remove` reported a refusal of a removal that went on

**Found by** repeating `test_a_member_whose_vote_is_needed_is_removed` on busy cores: 1 of 30 runs failed.

**Symptom.** `node remove etcd-1` failed with "only 0 of the 1 remaining etcd members answer", although no member had failed.

**Cause.** The command repeats its request until the member has left, and each repetition checks the majority again. A member that leads hands over before it leaves,
and during that election the others report no leader. That is the likely trigger; the failed run's statuses were not recorded.

**Fix.** Once the removal is accepted, the command keeps waiting after a 409, until its timeout.

**Test.** `test_an_accepted_removal_outlasts_a_pause_of_another_member`.
