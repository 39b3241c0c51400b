# After a restart or migration, a port used only its oldest SNAT block behind a cut-off gateway

**Found by** an independent tester (a model). A regression of [an earlier fix](reports-snat-growth-loses-replies.md), which no release had.

**How it showed.** The gateways were cut off from the relays, and the project had had an edit since. After its switch's restart, 477 of a VM's 1,200 new flows were dropped as `snat_ports_exhausted`, with half of its ports free.

**Cause.** A gateway reported its applied epoch, but a block has no creation epoch. The switch compared it with the project's last edit, and remembered the result only in its own memory.

**Fix.** Assignment numbers rise with epochs, so a gateway reports the highest that it has applied. The switch keeps no state for it.

**Test.** `SnatTest.RestartedSwitchUsesTheBlocksThatACutOffGatewayHas`.
