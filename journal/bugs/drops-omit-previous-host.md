# A project's `drops` omitted what its VM sent to its previous host

**Found by** an independent tester (a model): during migrations, 3 to 12% of the undelivered packets were in no project's counts.

**Cause.** A drop was charged to the tenant of a local port. Once the port had left, only the operator's total had it.

**Fix.** A switch remembers the tenants of the last 8,192 ports that have left it, with their projects' fingerprints, because a restore can reuse a tenant's number.
The policy cannot say, since a switch releases a tenant with its last port.

**Not fixed.** A frame for a port that has not been on that host since the switch's start is still only in the operator's total.

**Cost.** Up to 0.5 MiB, and one lookup for each drop without a local port.

**Test.** `test_a_projects_drops_include_frames_to_a_ports_previous_host`.
