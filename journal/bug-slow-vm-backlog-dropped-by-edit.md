# An edit dropped the backlog of a slow VM

**Found by** an independent tester (a model), as the remainder of [an earlier bug](bug-tenants-backlog-dropped-for-slow-vm.md).

**Symptom.** While packets were queued for a TUN VM with a slow firewall, any edit of its project dropped those older than 250 ms. So did the end of their lease.

**Cause.** A queued packet had only its lease, so an edit had to wait for it or drop it.

**Fix.** It now keeps what its verdict depends on (`Admission`), and is judged again just before its write if a barrier has started or its lease is about to end. After a deletion of
connections it also needs an entry. A barrier waits only for the write in progress. Since a backlog can now last long, a project's devices have separate queues and share the thread equally.

**Failed attempt.** The first version lost the call that records deliveries for `RedirectOrder`. A review found that.

**Cost.** A worker records one `Admission` for each run of a flow's TUN frames. This was not measured.

**Still open.** A planned restart waits 250 ms for the queues and drops the rest. Waiting longer would stall every tenant, and the handover has no format for merged TUN writes.
`test_backlog_of_a_slow_vm_survives_a_planned_restart` is expected to fail.

**Test.** `test_backlog_of_a_slow_vm_survives_an_edit`; `test_backlog_of_an_ended_flow_is_not_delivered` checks the other side.
