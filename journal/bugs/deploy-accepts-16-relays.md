# `deploy` accepted more relays than the API

**Found by.** An independent tester (a model).

**Symptom.** With 16 relays, every `up` failed before it registered the hosts.

**Cause.** Only the API checked the limit.

**Fix.** `ManifestBuilder::AddNode`, which `deploy`, `up` and `node add` share, checks the same constant.

**Test.** `RefusesMoreRelaysThanTheApiAccepts` in `src/cli/cluster/topology_test.cc`.
