# An edit dropped the backlog of a slow VM

**Found by** an independent tester (a model), as the remainder of [an earlier bug](tenants-backlog-dropped-for-slow-vm.md).

**Symptom.** While packets were queued for a TUN VM with a slow firewall, any edit of its project dropped those older than 250 ms. So did the end of their lease.

**Cause.** A queued packet had only its lease, so an edit had to wait for it or drop it.

**Failed attempt.** d11a5f9 kept what each packet's verdict depends on, and judged it again before its write. Nothing then bounded a packet's age. Another tester (a model)
stalled a VM for 80 s with one burst. Requests arrived after their entries had expired, and the replies reversed the flow, which still passed after its rule was revoked.
A deleted connection's backlog also arrived once its tuple reopened. That is worse, so the change was undone.

**Fix.** The same design, with both faults removed. A packet keeps its `Admission`, and is judged again before its write if a barrier has started or its lease is about to end.
A barrier waits only for the write in progress. A project's devices have separate queues, and share the thread equally.

- No packet is written later than 10 s after its first verdict, which refreshed its entries. The shortest idle timeout is 30 s. The `DeliveryGuard` enforces that bound during a pause too.
- Each shard's `DeletionLog` numbers the deleted connections, so a reopened tuple does not admit the old backlog.

**Limit.** Every entry can expire, so some bound on the age is necessary, and a longer backlog is lost.

**Cost.** A worker records one `Admission` for each run of a flow's TUN frames; this was not measured. A slow VM under sustained overload now sees up to 10 s of delay, not 1.8 s.

[A planned restart](slow-vm-backlog-dropped-by-restart.md) dropped the backlog too.

**Test.** `test_backlog_of_a_slow_vm_survives_an_edit`, `test_backlog_of_an_ended_flow_is_not_delivered`, `AdmissionTest` and `SlowTunWritersTest`.

**A later fix.** Past 3,500 deletions on a port, the log refused all of the port's earlier packets. That cap was needed because each deletion renewed all of the port's records.
They now expire by their own age, in two generations, after 10 to 24 s, and have no cap. A record takes about 20 bytes, a fifth of the entry that it replaces.
Marking the queued packets at the deletion was not chosen: a worker may hold a judged frame that is in no queue yet, so the log would be needed too.
`test_backlog_survives_the_deletion_of_many_other_connections` and `DeletionLogTest` cover it.
