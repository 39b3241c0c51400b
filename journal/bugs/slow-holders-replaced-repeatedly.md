# Slow holders were replaced repeatedly

**Found by** a developer (a model), while [reproducing K20](../overload-losses.md#the-audit).

**Symptom.** An overloaded host changed holders seven times in 4.2 s, and dropped packets as `holder_timeout`, although every holder answered.

**Cause.** A holder for which a packet waited failed after 240 ms. If the host or all of its peers are slow, so is the replacement, whose stream has no estimate of the round trip yet.
So it failed too. Each change costs a waiting packet round trips: the new holder needs an open before a push, and a delisting outdates the others' answers.

**Tried and undone** (4897111). If a holder answers while all of the port's holders, at least two, are silent, the shard counts as overloaded for 5 s. A holder then fails only after 12 attempts, or 940 ms.
Retries, and the rules for which holder may be delisted, are unchanged.

With 8 real switches, `pause_switches_alternately` set the round trip, and 120 5-tuples were reversed in 6 s. Each cell is one run.

| Round trip, s | Epochs before | Lost before | Epochs after | Lost after |
| --- | --- | --- | --- | --- |
| 0.6 | 11 | 18 | 5 | 0 |
| 0.7 | 9 | 33 | 4 | 0 |
| 0.8 | 9 | 41 | 5 | 0 |

I did not trace the remaining changes, nor repeat the overloaded audit.

**Other options.** In the in-memory fleet, at a round trip of 0.9 s, 67 of 400 packets were lost before the fix, 16 with it, and 2 without a controller to replace holders. Adding 700 ms to a round's
first timeout instead also lost 2, but would delay the retry of each lost message.

**Why it was undone.** Within those 5 s a dead holder is delisted after about 1 s instead of the promised 0.3, and no independent tester has tried it. In one of that fleet's 40 configurations, a wipe at 0.9 s, losses rose from 51 to 62.

**Open even with it.** After a wipe a packet needs several round trips in sequence, and waits only 2 s. In that fleet losses began at a round trip of 0.5 s, even if no holder was replaced.

**Fix.** A packet now waits up to 10 s while every holder answers or a delisting is pending ([many-ports](../many-ports.md)). Slow holders may still be replaced, which costs time only.

**Test.** `test_a_wiped_switch_with_slow_holders_loses_no_packet`.
