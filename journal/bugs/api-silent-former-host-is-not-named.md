# `drops` and rule hits omitted a silent former host without a warning

**Found by** the developer (a model) of [the fix that keeps such counters](clients-counters-lost-or-miscounted.md), as its remainder.

**Cause.** Only the switch knew that it had counters of a project whose ports had left. If it did not answer the controller's survey, it was skipped.

**Fix.** The catalog has a row for each project with the hosts that its ports have left. Such a host is queried, and so named if silent, unless
it has said since that it has no counters of the project.

**Rejected.** Naming every silent host would warn all projects about any dead host after a controller's restart.

**Cost.** The row is written when a project first leaves a host, not at each migration. Departures that a controller of 0.2.0 executed are found only by the survey.

**Test.** `test_drops_name_a_silent_former_host`, which also checks that another project's former host is not named.
