# A former owner that had just migrated got none of its segments from the outside

**Found by** an independent tester (a model). No release had the code.

**How it showed.** A virtual IP's owner migrated, and another claimed the address within 5 s. The first one's connection stalled for 7 s, and for good if its previous host was dead. The drops were `overtaken`.

**Cause.** The active owner marks what it passes on as redirected, like a previous host. The flow had already had a direct packet, so all of these counted as late.

**Fix.** A packet that names the port's current binding is not from a previous host.

**Test.** `FloatingIpTcpTest.FormerOwnerThatHasJustMigratedGetsItsSegments`.
