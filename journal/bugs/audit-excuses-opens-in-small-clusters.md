# The audit excused too many lost opens in small clusters

**Found by** a review of the changed tests in [earlier-bugs.md](../earlier-bugs.md).

**Symptom and cause.** The audit excused lost same-host opens and reversals while fewer than two other switches were up. In a cluster of up to four
hosts one suffices, so it would have missed [two dead hosts blocking opens](forwarding-two-dead-hosts-block-same-host-opens.md).

**Fix.** There the excuse now applies only while no other switch is up. It costs nothing.

**Test.** `test_small_cluster_needs_only_one_other_switch` in `tests/audit/test_checker.py`.
