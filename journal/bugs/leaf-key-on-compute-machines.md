# Compute machines got a leaf's key by default

**Found by.** The developers (models), who documented it as a limit.

**Symptom.** From 100 hosts, `deploy` put a leaf on each compute machine. Its key can act as any switch, and read every
tenant's policy.

**Cause.** `automatic_leaves` defaulted to true.

**Fix.** It defaults to false.

**Alternative.** Listing the served hosts in a leaf's certificate would need a new certificate and a reload for each
added switch.

**Cost.** A large fleet must ask for leaves, or have more relays. The published runs of 2,000 hosts used leaves.

**Test.** `GivesLeavesOnlyToUnservedMachinesOfLargeFleets` in `src/cli/cluster/topology_test.cc`.
