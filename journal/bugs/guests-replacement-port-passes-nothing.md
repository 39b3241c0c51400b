# A port that replaced a deleted one passed nothing

**Found by** an independent tester (a model). `port attach` exited with 0, but every packet went to the deleted port's device. The second of two live ports was unreachable too,
and so was a device that the VM had renamed before it was attached again.

**Cause.** `port attach` added its routes behind those of the namespace's other devices, and never looked at them.

**Fix.** A device's alias now holds its port ID, by which a renamed one is found. If the namespace has devices of other ports (`SharedNamespace`):

- Each gets a routing table, with rules that select it by source address, so each port answers through its own device.
- A device is stale unless it has a carrier and the API binds its port to a switch of this machine. Its competing routes are moved behind the new device's.
- A live or foreign TUN device that has the new port's address makes the command fail, naming that device.

| Rejected | Why |
| --- | --- |
| The switch releases a deleted port's device | It cannot tell a deletion from two migrations, and Linux still uses the routes of a device without a carrier. |
| The newest device always comes first | Adding a second port would change the source address of a VM's connections. |

**Cost.** Two more runs of `ip` for each attachment. In a shared namespace, also a request for each other device, and a kernel with policy routing. A device of 0.2.0 has no alias, so it counts as stale.

**Tests.** `tests/e2e/test_shared_namespace.py`. The first version listed devices without `-details`, which omits the alias, and took every device for stale.
