# Two dead hosts of four blocked opens within a host

**Found by** an independent tester (a model), as a regression of [the minimum of two holders](review-last-holder-delisted.md).

**Symptom and cause.** The host kept both dead holders, because only one other was filled, and an open needs two acknowledgements.

**Fix.** A cluster of up to four hosts needs one filled holder. In a larger one, such opens still wait while all but one of the other switches are down.

**Cost.** Two wipes during that outage can end a connection within one host.

**Test.** `ReplicaRetentionTest.OpenSucceedsWithTwoOfFourHostsDown`.
