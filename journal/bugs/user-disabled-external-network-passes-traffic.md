# Disabling an external network got 200 and stopped nothing

**Found by.** An independent tester (a model).

**Symptom.** `admin_state_up` showed false, and SNAT and floating IPs passed. Its `mtu` had no effect either.

**Cause.** Both settings act through a network's ports, and an external network has none.

**Fix.** Both get a 400 on an external network, in either order. One that 0.4.0 stored shows what is in effect: up, and
1,400.

**Rejected.** Suspending every project's assignments. That is a new feature, and one write across all projects.

**Test.** `ExternalNetworkRefusesTheSettingsThatItWouldIgnore` in
`src/control/api/resources/assignment_updates_test.cc`.
