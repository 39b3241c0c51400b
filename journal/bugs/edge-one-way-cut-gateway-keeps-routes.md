# A gateway that heard the hosts but could not reach them kept its routes

**Found by** an independent tester (a model).

**How it showed.** With only the gateway's packets to the hosts dropped, its inbound connections stalled for as long as the fault lasted.

**Cause.** The gateway counted every ping as proof of a working path.

**Fix.** A ping says whether the host has excluded this gateway while another answers. Such a ping proves nothing, so the gateway lowers its preference after about 0.6 s.

**What remains.** A gateway that still reaches some hosts keeps its preference. If any host's report lowered it, one host's lossy link would make all routes flap.

**Test.** `test_flows_leave_a_gateway_that_cannot_forward`.
