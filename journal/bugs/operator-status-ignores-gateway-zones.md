# `status` calls a zone's loss survivable although every gateway is in that zone (open)

**Found by** an independent tester (a model). Promise codes and line numbers are the tester's. No fix has been tried. The test is `operator-status-ignores-gateway-zones` in tests/open_bugs.

**Class** B (a misleading answer; ZN10 lists the checks, and gateways are not among them). **Needs** plain use.

**Promise** ZN2, docs/deployment.md: "To survive the loss of any zone, use three or more, and put less than half of the etcd members and of the relays into each. `epochwall status` checks that."

**Steps** `up --hosts 6 --zones 3 --gateways 1`. Give a VM in zone-1 a floating IP. Run `status`, and kill every node of zone-0.

**Expected** `its loss cannot be survived (gateways: 0 of 1 would remain)`.

**Got** `zone-0: 2 hosts; its loss can be survived`. Afterwards no project has an external connection (2 of 2 runs; the floating IP stays reachable with `--control`, which has a gateway in zone-1).

**Cause** src/cli/client/zone_status.cc:82 (`AssessZones`) gets no gateways.

**Fix** If the cluster has gateways, `CheckRole("gateways", ..., 1)` with those that are reachable. Say so in cli.md and deployment.md.
