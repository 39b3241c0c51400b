# A fast new UDP flow loses datagrams while it waits for a silent owner

**Found by** an independent tester (a model). During an upgrade it is a regression of [asking the owners then](upgrade-sends-replies-to-wrong-owner.md).

**Symptom.** A router port's switch still ran 0.2.0. A new flow of 40,000 datagrams of 1,300 bytes a second between two upgraded hosts lost about 5,100 as `queue_full`. At 20,000 it lost none.

**Cause.** The flow waits 250 ms for an answer that 0.2.0 never sends, and a port may hold 8 MiB.

**What remained.** No code was tried. The sender cannot tell that switch from a paused one, so ending the wait early could send a flow to the wrong VM, which is worse. The earlier fix stays for the same reason.

**Test.** `test_a_fast_new_flow_loses_nothing_beside_an_owner_on_the_previous_release` was expected to fail. It passes on a machine that is too slow to fill the queue.

**Fixed** by [pins](../pins.md), which replaced the mechanism above. No packet waits for an owner.
