# A router with over about 8,000 floating IPs could not be disabled

**Found by** a developer (a model), while changing how assignments are suspended.

**How it showed.** The update got 413.

**Cause.** It wrote `is_suspended` into every floating IP in one record.

**Fix.** A switch also suspends a floating IP if all interfaces of its subnet are disabled. So the update writes floating IPs only until it has accessed 3 MiB, and leaves the rest to [steps](../assignment-suspension.md).
Traffic stops in the update's epoch. The remaining floating IPs' `status`, and their traffic when the router is enabled again, follow with the steps.

**Limit.** If the subnet also has an enabled router that does not lead to that external network, switches cannot tell, so the update still writes all of them, and can get 413.

**Test.** `AssignmentUpdatesTest.RouterWithLargeFloatingIpsIsDisabledAtOnceAndWritesThemInSteps`.

`KnownIssueRouterWithLargeFloatingIpsIsDisabledBesideAnInternalRouter` shows the limit. A fix needs the external network in the compiled router and assignment, which was not attempted.
