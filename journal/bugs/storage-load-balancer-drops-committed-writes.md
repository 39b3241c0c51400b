# HAProxy closed running controllers' sessions

**Found by.** An independent tester (a model).

**Symptom.** During `node restart` or an etcd stall, writes committed without a response.

**Cause.** [The first fix for paused controllers](tools-load-balancer-holds-paused-controller.md) closed sessions
whenever the fast check failed.

**Fix.** A separate check closes them after four failures in 2.3 s. Two failures 2.3 s apart were not enough: they could
fall into two successive restarts.

**Test.** `test_requests_are_answered_while_no_controller_is_ready`.
