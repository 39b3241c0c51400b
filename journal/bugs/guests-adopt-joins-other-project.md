# `port adopt` attached one project's VM to another project's port

**Found by** an independent tester (a model). Two projects had ports whose IDs shared 11 characters, and only the second had a VM. When that port was deleted,
its device became the first project's within 0.3 s, and exchanged pings with that project's VMs.

**Cause.** A device's name has 40 bits of an ID that the client may choose. The adopter asked only whether the name was unique at that instant, in one switch's policy.
A switch that lagged or was down had the same effect without any deletion, and `port attach ID --host` compared the same 11 characters.

**Fix.**
- The controller gives a device name to one project, from the first binding without a `udp_address` on. After the port has left, the name stays reserved like a deleted
  group's ID. Another project's binding gets 409 `DeviceNameInUse`. So whichever epoch a switch has, the name leads to the same project.
- A device whose name several ports have is marked in its alias, and never adopted. That covers one project's ports, and collisions that 0.4.0 stored.
- `port attach --host` asks the API for the whole ID, which also refuses a port with a `udp_address`.

**A hole in that fix,** found by another tester (a model): a VM-link port's name is not reserved, yet a switch still reported it while it was migrating, so another project could get a device
marked as ambiguous. Switches now skip every port with a `udp_address`. A port that migrates from the VM link to a TAP device is therefore adopted only at its activation.

**Rejected.** Refusing the ID at the port's creation: the simulator, the benchmark and the unit tests all number their IDs, so users' programs do too, and their VM-link ports
cannot be confused. A name for each host: one machine can run several hosts, whose devices share a namespace. The mark alone: a lagging switch sees no ambiguity,
and any project could keep another's VM from starting.

**Cost.** Two projects can no longer bind TUN or Ethernet ports whose IDs start alike, and `port attach --host` needs a controller. One index entry for each such port,
and 8 bytes in the history for each unbinding. Among a million ports, a random ID is refused once in a million bindings.

**Left.** Within one project, a switch that lags can still give a device to the other port of that name. So can another project's port, if the device
has never been attached and has outlived its port by the history's retention. `test_a_lagging_switch_gives_no_device_to_another_port_of_its_name` is expected to fail. It needs IDs that a client has chosen. These were weighed, and not built:

- Adopt only once every switch of the machine has a lease that is newer than the device. Then one dead switch, or an outage of the relays, leaves every VM that boots without DHCP.
- Wait for the guest's first frame, and compare its MAC address. Nova keeps the guest paused until the port is `ACTIVE`.
- Compare the device's own MAC address, which libvirt before 9.5 derives from the guest's. Any other device has a random one, so a mismatch proves nothing.

**Tests.** `PortBindingsTest.ADeviceNameBelongsToOneProjectWhileItsHistoryLasts` and tests/e2e/ethernet/test_device_ownership.py, whose `test_random_operations` is the general one.
