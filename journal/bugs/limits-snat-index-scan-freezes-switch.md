# A port's first SNAT packet after a restart froze the switch

**Found by** an independent tester (a model).

**Symptom.** With 960,000 SNAT flows, the first open after a restart delayed another tenant by 0.8 s. While those flows opened, it waited up to 0.22 s.

**Cause.** One packet scanned the whole partition into two hash maps. The index was also pruned and rehashed whole.

**Fix.** The scan runs in the tenant's slices of 0.5 ms, as revalidations do, and the packets that need it wait. It starts again if entries move, or if the
restore ends meanwhile. A conflict is resolved by looking the other entry up, so the second map is gone. The index has 64 parts, which are pruned at different sizes.

**Test.** `SnatLargeTest.IndexIsRebuiltInSlicesAndWholly`.
