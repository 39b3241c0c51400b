# After a recovery, a port from an absent host waited for 10 minutes

**Found by** an independent tester (a model), and traced by another.

**Symptom.** etcd and the relays were restored from a backup in which a port was on a host that was since removed, or down. After `port migrate`, the port passed nothing for 600 s.

**Cause,** by reading. The absent host never filled the port's new replicas, so the new switch could not have it delisted.

**Not changed.** That is the documented wait for a holder that may have the only replica. The recovery procedure lacked the step that ends it, `host remove` or `host delist`, and now has it.
