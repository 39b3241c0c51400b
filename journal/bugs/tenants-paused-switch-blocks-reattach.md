# A paused switch prevented attaching its port again

**Found by** an independent tester (a model). With the switch paused, the holder killed and the port migrated, `port attach` failed and named only the holder as the cause.

**Cause.** The paused switch keeps the device's queues open, and so its carrier up.

**Rejected.** Skipping the check would not give a working device. The kernel would still steer flows to the paused switch's queues, which only a process that has their
descriptors can detach, and it refuses a second descriptor for a device with one queue. Replacing the device would lose the VM's own addresses and routes on it.

**Fix.** If only switches have the device open, `port attach` duplicates their descriptors with `pidfd_getfd`, and detaches those queues. It reuses the queue of a single-queue device.
A device's name and alias belong to one port, so a switch that resumes can write only that port's packets. If the kernel refuses the call, the command fails as before.

**Failed attempt.** The first scan of `/proc` found its own duplicates, and took them for a live holder's.

**Cost.** One scan of `/proc` when the device has a carrier. A resumed switch may read a few packets from a reused queue before it sees that its holder is gone.

**Test.** `test_port_of_a_paused_switch_is_attached_again`.
