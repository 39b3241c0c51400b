# A migrated port waited for another tenant's preload

**Found by** an independent tester (a model).

**How it showed.** A tenant of 35 KB waited for one of 19 MB at 50 Mbit/s, and its migrated port passed nothing for 3 s.

**Cause.** The relay chose the smallest pending tenant only between transfers.

**Fix.** It chooses before each piece. A piece lists the suspended transfers, which the switch keeps and later continues.

**Cost.** Two new message fields. A switch of 0.2.0 still gets one transfer at a time. A tenant still waits while the switch builds one that
has fully arrived.

**Rejected.** Abandoning the larger transfer: a series of migrations would starve it.

**Test.** `SmallerTenantSuspendsAPreload`.
