# The upgrade from 0.2.0 stalled UDP flows to an address with several owners

**Found by** an independent tester (a model).

**Symptom.** With a `0.0.0.0/0` address pair in the network, an established UDP flow paused for 260 ms when its sender's switch
was upgraded. At 40,000 packets a second, about 4,800 were dropped as `queue_full`.

**Cause.** [Owner queries](shared-address-wrong-owner-after-entry-loss.md) took a `local_sequence` of 0 for a restored entry.
0.2.0 leaves 0 in every non-TCP entry and answers no query, so each inherited flow waited for the timeout.

**Fix.** A restored non-TCP entry has its own value, `Entry::kRestoredTime`.

**Cost.** The fast path's comparison depends on the protocol.

**Limits.** New and migrated flows to such an address still wait for a silent or 0.2.0 owner, as `docs/connections.md` says.

**Test.** `test_a_udp_flow_waits_for_no_owner_after_an_upgrade`.
