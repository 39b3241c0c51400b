# Five members never recovered three disks if one survivor had missed the other's rejoin

**Found by.** An independent tester (a model).

**How it showed.** Edits got 503, and the empty members waited for a quorum.

**Cause.** The recovery required all running members to list the same membership, on which they cannot converge without a leader.

**Fix.** A member's list is ignored if it has another ID for a running voter than that voter has itself.

**Cost.** None. The recovery still needs the relays' proof and every running member's vote.

**Test.** `test_three_lost_disks_recover_although_a_survivor_missed_a_rejoin`.
