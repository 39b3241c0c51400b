# A host's new tunnel address cut established connections

**Found by** an independent tester (a model).

**How it showed.** When one update moved a host and edited a tenant, that tenant's established connections kept going to
the old address.

**Cause.** The move invalidated the current version of each scope. An edited scope was then replaced by a version that
was prepared before that.

**Fix.** The invalidation follows the swap.

**Cost.** None.

**Test.** `RoutingTest.NewTunnelAddressIsUsedAlthoughItsUpdateAlsoEditsTheTenant`.
