# `port adopt` took over 0.2 s for each device

**Found by** an independent tester (a model). The last of 40 ports on a host with one worker became `ACTIVE` after 8.5 s, and the waiting devices had no filter.

**Cause.** The adopter opened 8 packet sockets, and closed those that the switch does not read. Each close waits for an RCU grace period.

**Fix.** The switch's answer has its queue count, and the adopter opens only that many. The 40 ports took 1.3 s on a loaded machine. The rest is five runs of `ip` and `tc` for each device.
[The filter](known-guest-reaches-host-stack.md) no longer waits for the adoption.

**Test.** `test_adoption_opens_only_the_queues_that_the_switch_reads`.
