# A rebooted gateway took outbound flows before it had a default route

**Found by** an independent tester (a model). It lost half of all datagrams while its uplink was down, and `status` said OK.

**Cause.** The holder reported only the loss of a route that it had seen, so that a single machine without any works. The gateway also assumed an uplink until the first report.

**Fix.** The holder reports whether the route exists, and the gateway answers no ping before that report. The pong has separate flags for the uplink and the lease. Hosts rank by the uplink first,
so gateways that all lack one are still told apart by their leases. `status` names a gateway without a default route while another has one.

**Cost.** A gateway's successor may leave one ping unanswered; hosts move flows after three. Beside a gateway with a default route, one with only specific routes now gets no outbound flow.

**Tests.** `test_a_gateway_that_starts_without_an_uplink_takes_no_flow` and `EdgeTest.APongShowsWhetherTheGatewayShouldBePreferred`.
