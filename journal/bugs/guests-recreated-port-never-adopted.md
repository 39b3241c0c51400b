# A port that was created again with its ID never got its device back

**Found by** an independent tester (a model). The port stayed `DOWN`, and `port attach --device` said "already attached".

**Cause.** A device's port and switch were decided once. Its holder offered the deleted port's number for ever, and its lock hid the device from everyone else.

**Fix.** Each scan of `port adopt` asks each switch about all of Nova's devices, in one query. If a port with a device's name lacks a device, the holder gets a
`ReleaseRequest` at its lock. It exits if that is its own port's fingerprint with another number or switch, at an epoch that is not older, and the next scan adopts the device.
`port attach --device` sends the request too, and gets the device for another port unless the holder's switch still has the first one.

**Rejected.** Letting the switch refuse a holder whose port it lacks: so does a wiped switch, and a migration's source must keep its device. Killing the holder: the lock's
credentials name the process that forked it.

**Cost.** Four queries a second to each switch, each of which visits the host's ports. A holder that 0.4.0 started ignores the request.

**Tests.** `test_random_operations` and `test_attach_takes_a_device_only_from_a_port_that_has_left`.
