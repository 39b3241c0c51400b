# `port adopt` gave a port back to the device that `port attach` had just replaced

**Found by** an independent tester (a model). The command succeeded, and within 0.5 s the old guest had the port again.

**Cause.** The adopter took the replaced holder's exit for a kill, and its new offer had the latest `attach_time`.

**Fix.** A device that has had a holder is adopted only while its port has no device, and with the oldest `attach_time`. So it also yields to a newer device's holder that reconnects after a restart.

**Rejected.** Marking the alias as replaced: a killed holder, or one of 0.4.0, marks nothing, and the device would stay unused after the newer one's deletion.

**Test.** `test_a_replaced_device_serves_its_port_only_after_the_newer_one`.
