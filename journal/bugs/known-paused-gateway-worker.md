# A gateway with a paused worker kept its routes

**Found by** a review of the documented limits, and shown by an independent tester (a model).

**How it showed.** With one worker stopped by ptrace, all 24 inbound flows and a quarter of the outbound ones passed nothing, while `status` found no problem.

**Cause.** The control thread sent the heartbeat and answered the pings without asking the workers.

**Fix.** With each heartbeat it posts a probe to every worker. If one has not run it after 200 ms, the gateway lowers its preference and clears the flags of its pongs, until 1 s after the stall,
and `status` names it. It does not withdraw, because an overload may stall every gateway.

**Cost.** Each worker of a gateway wakes 20 more times a second.

**Failed attempt.** Reporting the stall as a lost uplink moved no outbound flow in a namespace without a default route, where no gateway has an uplink.

**Test.** `test_flows_leave_a_gateway_that_cannot_forward` and `EdgeTest.APongShowsWhetherTheGatewayShouldBePreferred`.
