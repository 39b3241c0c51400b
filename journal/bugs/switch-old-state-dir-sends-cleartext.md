# A switch on a `state_dir` from before the upgrade sent tenants' packets unencrypted

**Found by** an independent tester (a model). With the relays and peers paused for 0.5 s, all 200 packets left in 0.3.0's format.

**Cause.** The format followed the policy cache's cluster version. What the previous process had known was in private memory, and sending needs no lease.

**Fix.** The table records a version with an encrypted tunnel as soon as any worker learns of it, from the policy or a peer, and a new process starts from it.
A wiped switch needs no record: before it has applied a relay's epoch it sends only lease requests, which have nothing of a tenant. The field was zero in earlier tables, so their version stays 4.

**Rejected.** Waiting for a relay before any cleartext would stop a restarted switch during an upgrade, when connections must survive without the control plane.

**Cost.** None on the packet path. A switch that was down or cut off throughout a forced `upgrade finish` cannot know of it, and sends cleartext until a relay or a peer answers.

**Test.** `OldPolicyTest.ACacheFromBeforeTheUpgradeDoesNotSelectCleartext`.

**Why that stays open.** Take a switch that receives nothing, with an established one-way flow. In one run its peer runs 0.3.0 and the relays are down, so the flow must go on, which it can only in cleartext.
In another the peer was upgraded and the version raised. The switch's state and inputs are the same, so it sends the same. Nor can `upgrade finish` wait for it: that command exists to skip silent hosts, and without it the raise does wait.
`test_a_switch_that_hears_nobody_sends_no_cleartext_after_the_upgrade` is expected to fail.
