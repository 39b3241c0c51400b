# A restarted switch dropped allowed new connections by its old policy

**Found by** an independent tester (a model).

**How it showed.** A rule was added while a switch was down. After its start, 20 of 20 queued opens got `policy_denied`.

**Cause.** Only an open that the cached policy allowed waited for the first lease. Every refusal by that policy was
final.

**Fix.** While a new process waits for its first relay's lease, for at most 2 s, every refusal that follows from the
policy waits too: by the rules, for an unknown or unbound destination, a source address, an unknown port and a wrong
`udp_address`. Those packets use the queue limits of denied traffic. Frames stay in order for each source address, so a
stray sender does not delay the port's VM.

**Cost.** Such drops are counted up to 2 s later.

**Test.** `OldPolicyTest.OpenWaitsFor*` and `OpenAndFragmentsWaitForANewSourceAddress`.
