# Each edit sorted all of a network's claims for each guest

**Found by** an independent tester (a model), as a lead.

**How it showed.** 200 ports with 256 claims and 10 MAC addresses each delayed another tenant by 26 ms.

**Cause.** The announcer read a port's claims once for each of its MAC addresses, up to 524,000 in all, to keep 256.

**Fix.** It reads each port once, and stops at 4,096 claims. The delay was not measured again.

**Tests.** `LinkTest.ListingClaimsReadsABoundedNumber`.
