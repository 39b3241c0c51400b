# The benchmark's test with a mutant failed at random

**Found by** the lead developer (a model), in repeated runs of the suite.

**Symptom.** `test_catches_mutant[drop_on_change]` found no lost packet in 2 of 8 runs. In four others that I examined, it found 1 to 5.

**Cause.** That mutant stores a denial at each revalidation, but a switch classifies again before it drops a packet on a stored denial. Only rare races still lost one.

**Fix.** The mutant also disables that second classification. The test is unchanged, and three runs of its workload each lost over 4,600 packets.
A second reader (a model) agreed that the mutant was wrong, and noted that it no longer shows that the simulator detects a rare loss. The other mutants of `test_bench.py` each caused at least 38 violations in three runs.

**Failed attempts.** Two mutants that dropped the packet which revalidates its entry had no effect, because a batch revalidates its entries before it processes its packets.
