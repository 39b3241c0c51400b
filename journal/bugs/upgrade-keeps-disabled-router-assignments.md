# After an upgrade, addresses stayed with a router that 0.4.0 had disabled

**Found by** an independent tester (a model).

**Symptom.** A subnet had two routers, and the older was disabled under 0.4.0. Its floating IP stayed `DOWN` afterwards, and SNAT carried nothing.

**Cause.** The fixes of 0.5.0 choose the router at an edit, and the raise recomputed nothing.

**Fix.** The raise schedules the assignment steps for each project with several gateways, or with a gateway that lacks its SNAT address. If there is one, large writes in progress get a 503, since they may hold its lock.

**Test.** `TheRaiseMovesBlocksFromARouterThatWasDisabledBefore`.
