# An allocation from a full subnet starved behind other projects' large writes

**Found by** an independent tester (a model), in [the new locks of public addresses](api-large-write-locks-external-network.md). No release has it.

**Symptom.** A router's first subnet was full, and three other projects repeated large writes that read the external network. Each port that needed a further SNAT address got 503 after 5 s.

**Cause.** Before it reported a subnet as full, an allocation took `kAddressPoolLock` exclusively, and overlapping readers never left that free.

**Fix.** Each external subnet and subnet pool has a lock that only the writes which have allocated from it share. Nobody holds that of a full one.

**Limit.** A large write that itself exhausts a subnet still needs a moment in which no other large write has allocated from that subnet.

**Test.** `AFullSubnetIsReportedBesideBackgroundAllocationsFromOthers`.
