# A hypervisor's socket with SO_BINDTODEVICE received nothing

**Found by** an independent tester (a model): 20 of 20 allowed frames were dropped as `no_device`.

**Cause.** The switch looks the socket at `udp_address` up with `sock_diag`, and named no interface, so the kernel skipped sockets that are bound to one.
The lookup exists only to report losses, but the switch dropped frames on its answer. An address behind a NAT rule failed in the same way.

**Fix.** The lookup names the loopback interface, and frames are sent whatever it answers. It now decides only how they are counted.

**Cost.** A frame for a closed address costs a send and the kernel's ICMP error, charged to its tenant.

**Left.** Frames that a NAT rule forwards arrived, but counted as `no_device` until [a later fix](nat-frames-counted-as-drops.md).

**Test.** `tests/e2e/test_vm_link_sockets.py`. Both cases fail with 0.2.0.
