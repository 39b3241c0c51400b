# A cut-off responder without its entry lost every reply after the raise of the cluster version

**Found by** an independent tester (a model), in [the fix for stale datagrams](known-stale-datagram-passes-as-reply.md). No release has it.

**Symptom.** The loss lasted as long as the cut.

**Cause.** The receiver asked by its own cluster version, and the sender stayed silent by its own.

**Fix.** A query proves the version, so it is always answered.

**Test.** `SenderThatHasMissedTheRaiseAnswers`.
