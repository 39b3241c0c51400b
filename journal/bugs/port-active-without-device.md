# A port was ACTIVE without a device, or on a dead host

**Cause.** `status` was computed from the port's row alone: bound and enabled meant `ACTIVE`.

**Fix.** Switches report the ports that cannot pass packets, and a silent host's ports are `DOWN`: see [port-status.md](../port-status.md).

**Tests.** `src/control/sequencer/port_status_test.cc` and `tests/e2e/devices/test_port_status.py`.
