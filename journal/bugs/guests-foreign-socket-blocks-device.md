# Any local user could keep a device from its port

**Found by** an independent tester (a model), as a lead.

**How it showed.** While another user had bound `@epochwall/ethernet/INDEX`, `port adopt` took the device for attached, and `port attach` refused it.

**Cause.** The lock is an abstract socket, and its owner was not checked.

**Fix.** `sock_diag` shows the owner. Another user's socket counts as no lock: the holder runs without it, and takes it when it is free. Meanwhile a device that has served another port is refused.
The name stays, because the holders of 0.4.0 use it.

**Tests.** `test_another_users_socket_does_not_keep_a_device_from_its_port`.
