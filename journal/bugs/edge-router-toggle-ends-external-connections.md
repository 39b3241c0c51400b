# Disabling a router for a moment ended its external connections

**Found by.** An independent tester (a model).

**Symptom.** After `admin_state_up` went to false and back, no SNAT, floating IP or IPv6 connection passed a packet
again, and a denied UDP flow opened in reverse.

**Cause.** An assignment's number was also its on/off state. A disabled router set it to 0, and switches deleted the
entries that named it. The simulator's oracle expected that.

**Fix.** An assignment keeps its number, and the verdict says `no_router` while no enabled router carries it. See [the
design](../assignment-suspension.md).

**Rejected.** A flag in each port's row, which a large router cannot write in one epoch.

**Cost.** See the design. Until the cluster version is 5, the old behaviour stays, because a switch of 0.4.0 would pass
a suspended assignment.

**Test.** `DisabledRouterOrInterfaceKeepsEveryNumberAndWritesNoOtherPort` in
`src/control/api/resources/assignment_updates_test.cc`, `SnatConnectionResumesWithItsInterface` and
`SuspendedFloatingIpKeepsItsConnections` in `src/switch/pipeline/external_routes_test.cc`, `RandomAssignmentTest` in
`src/cli/backup/restored_assignments_test.cc`, and the `gateways` profile.
