# Replies overtook fragments that awaited their answer

**Found by** an independent tester (a model), in [the fix for stale datagrams](known-stale-datagram-passes-as-reply.md). No release has it.

**Symptom.** 196 of 3,081 packets arrived late, at a round trip of 50 ms.

**Cause.** A later fragment has no table stamp, and so a query of its own. The hold queue lets a packet pass one that a whole replay has not released.

**Fix.** A wait for an answer keeps its flow's order. **Cost:** a stale datagram whose sender never answers delays its flow for up to 2 s.

**Test.** `NoReplyOvertakesAFragmentThatAwaitsItsAnswer`.
