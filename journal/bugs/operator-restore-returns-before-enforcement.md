# `restore` returned before any switch could enforce it

**Found by.** An independent tester (a model).

**Symptom.** With 300,000 ports, denied connections passed and opened for up to 5.6 s after it had exited.

**Cause.** It waited at most 1 s for a controller's takeover. The relays renew leases for the old policy until a controller has loaded the new one.

**Fix.** It waits until a majority of the relays have the restored epoch, which is what acknowledges an edit. If no controller or no majority of the relays answers, it says that the policy is not enforced. After 5 minutes it exits with 4.

**Rejected.** Failing when no controller runs: the documented recovery restores before it starts them.

**Cost.** The command takes as long as the load.

**Test.** `test_restore_waits_until_the_relays_have_the_policy`, `test_restore_says_that_it_is_not_enforced_without_a_controller`.
