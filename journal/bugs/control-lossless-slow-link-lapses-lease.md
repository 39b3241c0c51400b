# An edit of 56 kB let a lease lapse on a long link without loss

**Found by** an independent tester (a model).

**How it showed.** At a round trip of 600 ms, up to 11 of 24 hosts dropped every packet for 2.8 s.

**Cause.** The update exceeded TCP's congestion window, so it took three round trips, and the grants waited behind it. Datagrams repeat a large message only under loss.

**Fix.** On such a link the [link window](../control-link-windows.md) stays near TCP's initial window and grows slowly, so the tenant lags. More copies were rejected, because they [keep a shared link saturated](limits-saturated-link-stays-saturated.md).

**Cost.** The editing tenant waits for several round trips.

**Test.** `LinkWindowTest.BurstOnALongLinkIsNearTcpsInitialWindow`, `RandomLinkTest.TenantThatEditsNothingIsNeverFenced`.
