# A port from 0.3.0 that was bound through the bindings API had no Ethernet link

**Found by** an independent tester (a model), as a lead.

**How it showed.** After the upgrade its `vif_type` stayed `other`, so Nova could not plug it.

**Cause.** Only a write of the port itself put its MAC address into the policy.

**Fix.** A write of its bindings does too.

**Tests.** `test_an_older_port_gets_an_ethernet_device_after_the_upgrade_and_one_update`.
