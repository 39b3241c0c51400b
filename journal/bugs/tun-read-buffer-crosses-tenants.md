# A TUN device could be credited with another tenant's packet

**Found by** an independent tester (a model), by reading. It was not shown on a real kernel: the one at hand zeroes the padding.

**Cause.** A worker reads all TUN devices into one buffer. Root in a VM can open a further queue of its device and enlarge the header with
`TUNSETVNETHDRSZ`. Older kernels skip the extra bytes without writing them. The switch expects the packet after 10 bytes, so it would take the previous
packet in the buffer, of any tenant, for this VM's, and forward it if the addresses fit.

**Fix.** `TunReader` zeroes the used part of the buffer before it reads another queue. Whatever a kernel leaves unwritten is then zero or the VM's own.

**Rejected.** Checking the header's size races with the VM. A buffer for each queue takes 64 KiB each, and is cold in the cache.

**Cost.** One `memset` of the previous queue's largest message when the queue changes. It was not timed separately.

**Test.** `TunReaderTest.BytesThatTheKernelSkipsAreNotFromAnotherDevice` imitates such a kernel's `read`. It fails without the `memset`.
