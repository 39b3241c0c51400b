# After an upgrade, new flows to an owner in the sender's shard were dropped

**Found by** the audit of a rolling upgrade, which lost about 700 allowed packets, and reduced by an independent tester (a model). It was a regression of
[asking the owners after an upgrade from 0.3.0](upgrade-sends-replies-to-wrong-owner.md#again-from-030), and was never released.

**Symptom.** While `entry_loss_expiry` lasted, every new UDP or ICMP flow to a shared address was dropped if an owner was in the sender's shard. With one worker, that is every owner on the sender's host.

**Cause.** `Worker::QueueLocalMessage` was written for another shard's ports. Pin recovery also used it for the current shard, whose inbox `Shard::ProcessInbox` was reading and then cleared, with the query in it.
The upgrade tests had no owner on the sender's host.

**Twin.** An answer to the current shard was appended to `inbox.messages` during the iteration over that vector, which could lose it or invalidate the iterator.

**Fix.** `Shard::ProcessInbox` removes only the messages that it has handled, so a local message may go to any shard. Calling the handler directly, as `PeerExchange` does, would have left the defect
for the next caller, and would erase from `pending_owners` while `RecoverPin` iterates over it. `QueueLocalPacket` is not affected: its only caller delivers within a shard directly.

**Test.** `test_a_new_flow_reaches_an_owner_in_the_senders_shard_after_an_upgrade`.
