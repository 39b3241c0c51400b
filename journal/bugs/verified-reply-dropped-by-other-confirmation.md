# A reply that awaited its answer was dropped when another flow was confirmed

**Found by** an independent tester (a model), in [the fix for stale datagrams](known-stale-datagram-passes-as-reply.md). No release has it.

**Symptom.** A responder had lost its entry, and the client opened 1,000 other flows a second. 45 of 200 allowed replies were dropped.

**Cause.** Confirmations are timed in 64 buckets for each port. At each replay, the held reply was compared with its bucket again.

**Fix.** A query notes when its first packet arrived. That packet had followed the flow's confirmation, so no packet from then on is compared again.

**Test.** `ReplyThatAwaitsItsAnswerSurvivesOtherFlowsConfirmations`.
