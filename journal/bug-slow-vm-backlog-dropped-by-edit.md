# An edit drops the backlog of a slow VM (open)

**Found by** an independent tester (a model), as the remainder of [an earlier bug](bug-tenants-backlog-dropped-for-slow-vm.md).

**Symptom.** While packets were queued for a TUN VM with a slow firewall, any edit of its project dropped those older than 250 ms. So did the end of their lease.

**Cause.** A queued packet had only its lease, so an edit had to wait for it or drop it.

**Failed attempt.** d11a5f9 kept what each packet's verdict depends on, and judged it again before its write. Nothing then bounded a packet's age. Another tester (a model)
stalled a VM for 80 s with one burst. Requests arrived after their entries had expired, and the replies reversed the flow, which still passed after its rule was revoked.
A deleted connection's backlog also arrived once its tuple reopened. That is worse, so the change was undone. A further attempt must bound the age, and identify the entry.

**Test.** `test_backlog_of_a_slow_vm_survives_an_edit`, expected to fail.
