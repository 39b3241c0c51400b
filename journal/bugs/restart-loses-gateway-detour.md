# A restart loses the inbound packets that need a gateway's detour (open)

**Found by** an independent tester (a model). 0.4.0 has no detours, and loses every such packet.

**Symptom.** While a gateway reached a host only through another gateway, its planned restart lost 0.35 s of that host's inbound packets, and a kill of that host's switch 0.5 s. No drop was counted.

**Cause.** `GatewayServices::ExportState` does not hand over the detours, and a detour expires 350 ms after its host's last ping.

**Not tried.** Handing them over, and keeping a detour until the direct path has answered.

**Test.** `restart-loses-gateway-detour` in tests/open_bugs.
