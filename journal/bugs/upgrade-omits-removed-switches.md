# The certificates of switches that 0.4.0 had removed stayed valid (partly open)

**Found by** an independent tester (a model).

**Symptom.** After the upgrade and `up`, `/v1/removed-nodes` was empty, and the removed `switch-1` and `kvm1` were still accepted.

**Cause.** Earlier removals were inferred from the numbering for every role but switches, because a named switch also uses a number.

**Fix.** Until the first record of a removal is written, and if fewer switches are listed than were ever added, every unlisted `switch-N` counts as removed. That record then keeps them.

**Cost.** A fleet of named hosts from which 0.4.0 has removed one gets an unused name in the cluster scope for each, about 13 bytes.

**Still open.** 0.4.0 deleted every trace of a removed host's own name. Its certificate has the same subject as that of a successor which 0.4.0 added, so only new certificates for all, with the old ones refused, can tell them apart.
That is `rotate ca`. `test_a_host_whose_name_0_4_0_reused_is_refused` is expected to fail.

**Test.** `test_a_switch_that_0_4_0_removed_is_refused`.
