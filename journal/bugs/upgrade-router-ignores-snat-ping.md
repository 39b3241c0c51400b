# A router of 0.4.0 answered no ping to its SNAT address after the upgrade

**Found by** an independent tester (a model), in a fix that no release has.

**Symptom.** One that was created afterwards did.

**Cause.** Switches lacked `Router.snat_addresses`, because the raise sent only the routers with a disabled interface again.

**Fix.** It sends those with a SNAT address too.

**Test.** `TheRaiseSendsARoutersSnatAddresses`.
