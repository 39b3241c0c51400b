# A port stayed `ACTIVE` after its NAT rule was deleted

**Found by** an independent tester (a model), in the fix of [known-down-behind-nat](known-down-behind-nat.md).

**Cause.** When its own probes found no rule, the status fell back to the translation of the last frame, however old.

**Fix.** That fallback applies only to an address whose rule those probes have never found. The deletion of a rule that matches both the VM link's address and its port
therefore shows only with the next frame, as its creation does.

**Test.** `test_a_port_behind_a_nat_rule_for_the_vm_link_is_active[False]`.
