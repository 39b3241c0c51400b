# `node remove` left a gateway's device, routes and process

**Found by** an independent tester (a model), as a lead.

**How it showed.** The process of `gateway attach` kept waiting for the removed gateway, and its blackhole routes stayed.

**Cause.** It could not tell a removed gateway from one that is down.

**Fix.** While the gateway is down, the process reads the cluster directory each second. Once that lacks the node, it deletes its routes and exits, which deletes the device.
A missing directory does not end it, because an operator may be replacing that; deleting the namespace does.

**Tests.** `test_a_removed_gateway_leaves_neither_its_device_nor_its_routes`.
