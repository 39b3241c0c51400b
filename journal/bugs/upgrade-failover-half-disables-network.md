# A failover during the upgrade left a network half disabled

**Found by** an independent tester (a model).

**Symptom.** A controller of 0.2.0 took over between two steps of a large network's `admin_state_up=false`. The retry got 413 although ports were disabled,
and `admin_state_up=true` then got 200 and enabled none.

**Cause.** 0.2.0 ignores the row that records the unfinished change.

**Fix.** The change keeps 0.2.0's 413 until the store is at version 3, which 0.2.0 cannot take over.

**Cost.** Such a network can be disabled only after the upgrade of every controller.

A recovery wrote version 2, so with one controller down even a cluster that never ran 0.2.0 got the 413, as another tester (a model) showed.
A backup now records its store's version: `test_a_recovery_without_one_controller_keeps_the_stores_version`.

**Not changed.** 0.2.0 also ignores the mark of a partly deleted group. It deletes in steps itself, so that is its own fault while it is active.

**Test.** `test_a_large_network_is_not_disabled_while_version_0_2_0_may_take_over`.
