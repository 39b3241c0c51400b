# A gateway regained its preference after a partition while it still preloaded projects

**Found by** an independent tester (a model), as a lead from reading the code.

**How it showed, and the cause.** Its lease returns before the large projects that got public addresses meanwhile have been loaded. Only the first preload after its start counted, so it attracted their packets and dropped them.

**Fix.** After a lapse of its lease it keeps the low preference, and tells hosts to prefer the others, until no tenant is pending.

**Test.** `EdgeTest.ACutOffGatewayLowersItsPreferenceButNeverWithdraws`.
