# One request after a forced recovery put a VM into another tenant's network

**Found by.** An independent tester (a model).

**How it showed.** Between `ETCD_FORCE_NEW_CLUSTER` and the documented restore, a new port got the number of a lost port of another project, whose VM
then received its packets. This covers K6.

**Cause.** The forced start recorded nothing, so the controllers resumed in the old generation.

**Fix.** The member first runs etcd on a client port that no other node knows, and sets `history_loss.is_forced` in `head`. A file in the data
directory repeats that step after a crash. Edits stop until a restore, which then ends connections by default.

The tester's switch also rejected every snapshot after the restore, because it held the port number for another tenant. That remains possible for a
switch that was down during an undetectable loss. A switch that cannot apply the first update of a new generation now removes its tenants and
subscribes again.

**Cost.** The restore is now compulsory, and a forced start runs etcd twice.

**Rejected.** Setting the mark from the maintenance process: a controller can connect first. A key of its own: every write would have to compare it
too.

**Test.** `test_recovery_is_refused_without_the_relays_log` and `test_two_outdated_copies_beside_a_lagging_member` now expect the refusal, and make
their read and edit after the restore. `test_a_diverged_switch_stops_edits_and_follows_the_restore` covers the switch.
