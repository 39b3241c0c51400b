# TUN devices stopped when their switch changed from root to another user

**Found by** an independent tester (a model). After `down`, `chown -R` and a start as an unprivileged user, no attached VM passed a packet, and `port attach` said "already attached".

**Cause.** The holder pinned the first switch's user for good, and silently retried.

**Fix.** That of [K24](k24-local-user-takes-device.md): the holder reads the directory's owner at each connection. The error now also says how to replace a holder, which one of 0.2.0 still needs.

**Cost.** One `statx` for each connection to an unprivileged switch.

**Test.** `test_devices_work_after_the_directory_gets_another_owner` in `tests/e2e/test_device_holder.py`.
