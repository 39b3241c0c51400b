# A gateway that heard the hosts but could not reach them kept its routes

**Found by** an independent tester (a model).

**How it showed.** With only the gateway's packets to the hosts dropped, its inbound connections stalled for as long as the fault lasted.

**Cause.** The gateway counted every ping as proof of a working path.

**Fix.** A ping says whether the host has excluded this gateway while another answers. Such a ping proves nothing, so the gateway lowers its preference after about 0.6 s.

**A gateway that still reaches some hosts** keeps its preference: if any host's report lowered it, one host's lossy link would make all routes flap. It lost its inbound packets for the other hosts.
With each ping, such a host now asks a gateway that it hears for a detour, and that one offers it to the first. While [the offers continue](resumed-gateway-uses-stale-detour.md), the host's packets take that extra hop, with the first gateway's stamp.
This also covers a path that fails in both directions.

**Cost.** Two small messages for each host and silent gateway every 100 ms, and one comparison for each inbound packet. While any detour exists, inbound packets take a lock. Packets can be reordered when a detour ends.
Both gateways and the host need cluster version 5.

**Tests.** `test_flows_leave_a_gateway_that_cannot_forward`, and `FloatingIpTest.GatewayThatCannotReachAHostSendsThroughAnother`.
