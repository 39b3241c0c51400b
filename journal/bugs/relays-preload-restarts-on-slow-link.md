# A preload over a slow link never finished

**Found by** an independent tester (a model), who checked the [previous fix](relays-preload-delays-grants-on-slow-link.md).

**Symptom.** At 1 Mbit/s with an MTU of 1,500, a switch changed its relay once a second and never loaded a tenant of 1.4 MB.
A port that had migrated there passed nothing.

**Cause.** One fragment of 64 KiB takes 550 ms there, and grants wait behind it. The switch left every relay after 400 ms without a message,
and each move restarted the preload. The previous fix's test had one queue for all senders, so no other relay's grant passed the fragment.

**Fix.** Each failover that abandons a preload or a large message adds 400 ms to the failover timeout, up to 2 s. Until the transfer has
arrived, the switch does not rebalance either. A relay that has no fresh lease to grant is still left within 400 ms.

**Failed attempt.** With the longer timeout alone, the test still failed: rebalancing can restart the preload between two pieces.

**Cost.** A slow link loses the start of the transfer once or more. If a relay then falls silent and no standby relay reports it, the
failover takes longer. From the third abandoned attempt at one transfer, the lease can lapse first.

**Limits.** Below about 280 kbit/s, one fragment outlasted the longest timeout, until [a later fix](relays-preload-fragment-outlasts-lease.md).

**Test.** `PreloadFinishesAlthoughEachFragmentOutlastsTheFailoverTimeout`. The tester's script loads the tenant in 15 s at 1 Mbit/s,
and in 30 s at 500 kbit/s.
