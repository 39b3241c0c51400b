# A lagging tenant's former SNAT block outranks a newer floating IP

**Found by** an independent tester (a model), from reading the code. It was shown by a unit test, not on real processes.

**How it showed.** A gateway looked up the former tenant for the block's ports, and nobody for those above it, although the address had become another tenant's floating IP. A former floating IP likewise kept the ports below a newer block.

**Cause.** Entries are sorted by first port before the assignment's number, so the newer one won only among equal first ports.

**Fix.** A lookup also reads the address's entry of the other kind, and the newer one wins. That costs a second search of the same tree for each inbound packet, which was not timed.

**Test.** `PublicAddressesTest.PrefersTheNewerOfABlockAndAWholeAddress`.
