# An active controller that no standby could reach kept its role

**Found by** an independent tester (a model).

**Symptom.** It still reached etcd. The standbys answered 503 for as long as the partition lasted.

**Cause.** A standby took over only if `head` stood still.

**Fix.** Heartbeats between controllers name those that the sender does not hear. A standby takes over if `head` has advanced for 500 ms while the link was silent, a majority of the controllers say the same, and it has just reached a majority of the relays.

**Rejected.** By argument: taking over on hearing a majority. With only one link cut, both of its ends hear a majority, and would replace each other twice a second. Without the relays' probe, a standby that cannot reach them would hand the role back, and leases could lapse meanwhile.

**Limit.** A takeover could [lose to a dense stream of writes](isolated-controller-keeps-role-under-edits.md). A single cut-off standby still only reports that it is not ready.

**Tests.** `test_a_controller_that_no_standby_reaches_is_replaced_once` and `test_an_unreachable_controller_stays_unless_a_standby_would_do_better`.
