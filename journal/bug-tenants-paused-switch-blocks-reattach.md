# A paused switch prevents attaching its port again (open)

**Found by** an independent tester (a model). With the switch paused, the holder killed and the port migrated, `port attach` failed and named only the holder as the cause.

**Cause.** The paused switch keeps the device's queues open, and so its carrier up.

**Not fixed.** Skipping the check would not give a working device. The kernel would still steer flows to the paused switch's queues, which only a process that has their
descriptors can detach, and it refuses a second descriptor for a device with one queue. Replacing the device would lose the VM's own addresses and routes on it.
The error now also says to resume or kill a paused switch.

**Test.** `test_port_of_a_paused_switch_is_attached_again` is expected to fail.
