# One dead host stopped all opens with an address pair while the controllers were down

**Found by** an independent tester (a model). It was a regression of [the wait for a sole owner's pin](known-sole-owner-pin-lost.md), and in no release.

**Symptom.** Of three hosts, the one without either end was killed. 6 of 6 opens with an address pair failed. 0.4.0 served them.

**Cause.** The pin needed at least two holders, and only a controller can renew a dead one's listing.

**Fix.** A sole owner's pin awaits no silent holder [while the host's own link works](fix5-two-dead-holders-stop-opens.md). The pin of an address with several owners still does, as in 0.4.0.

**Cost.** The first open after the kill took 0.28 s, and the others up to 1 ms.

**Test.** `OpensWithAddressPairsPassWhileEveryHolderIsDead`.
