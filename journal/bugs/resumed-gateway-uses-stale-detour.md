# After a pause, a gateway sent all inbound packets through another for 350 ms

**Found by** an independent tester (a model), in a review of [the detours](edge-one-way-cut-gateway-keeps-routes.md). No release had the code.

**How it showed.** Flows were reordered when the detour ended, and lost 350 ms of packets if the other gateway had died.

**Cause.** The offers had waited in the gateway's socket, and counted from when they were read.

**Fix.** A detour is used only once its offers have continued for 250 ms, in which a host hears a resumed gateway. It ends at the host's first ping that has heard this one, and none begins while the gateway answers no pings.

**Cost.** A detour starts about 0.6 s after the path's failure, instead of 0.3 s.

**Test.** `EdgeTest.DetourNeedsOffersThatContinue`.
