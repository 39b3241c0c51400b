# After a restore, two tenants could share a receive queue

**Found by** an independent tester (a model).

**How it showed.** A tenant that was created after a restore lost 352 of 400 packets to an older tenant's flood, and its
`drops` showed nothing.

**Cause.** Queues were steered by the low 32 bits of a port's or a network's number. A restore restarts the numbering at
`generation << 44`, so those bits repeat, and a key belonged to the first tenant that had it.

**Fix.** A key has 56 bits, which is all that the tunnel header has of a network's number. The BPF program selects a
generation's ranges by the high bits, and then compares the low ones as before.

**Cost.** Three more BPF instructions for each datagram, and two for each other generation, while a tenant is isolated.

**Test.** `SocketGroupTest.KeysOfDifferentGenerationsDoNotCollide`.
