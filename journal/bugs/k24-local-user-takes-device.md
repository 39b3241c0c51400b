# A local user could take a VM's TUN device (K24)

**Found by** the developer of TUN ports, who noted it in [tun-ports.md](../tun-ports.md). A reviewer (a model) confirmed it by reading.

**Cause.** Any user can listen at an abstract socket address. `port attach` trusted the first listener at the switch's, and sent it the device's descriptors.

**Fix.** The holder talks only to root, its own user, the package's user `epochwall`, and the current owner of the cluster directory (`TrustedUsers`). That owner has the switch's keys anyway.
The directory is identified by its inode and birth time, so one that another user creates at the same path does not count.

**Cost.** If the switch runs as yet another user, `port attach` needs that user's directory as `--state-dir`. It says so.

**Test.** `test_device_is_not_offered_to_another_user` in `tests/e2e/test_device_holder.py`. With 0.2.0 its mock switch receives the descriptors.
