# Replies overtook fragments that awaited their answer

**Found by** an independent tester (a model), in [the fix for stale datagrams](known-stale-datagram-passes-as-reply.md). No release has it.

**Symptom.** 196 of 3,081 packets arrived late, at a round trip of 50 ms.

**Cause.** A later fragment has no table stamp, and so a query of its own. The hold queue lets a packet pass one that a whole replay has not released.

**Fix.** Later datagrams without an entry stay behind one that awaits its answer.

**Wrong guess.** At first every later packet did. A stale datagram whose query got no answer then delayed the real replies for 0.8 s (the simulator's `recovery` 70 and `collisions` 929; `StaleDatagramThatGetsNoAnswerDelaysNoReply`).

**Test.** `NoReplyOvertakesAFragmentThatAwaitsItsAnswer`.
