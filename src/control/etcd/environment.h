// The environment and scheduling settings that etcd inherits.
#pragma once

namespace epochwall::etcd {

// The operator's consent to continue from this member's disk alone: see docs/storage.md.
inline constexpr char kForceNewClusterVariable[] = "ETCD_FORCE_NEW_CLUSTER";

bool IsNewClusterForced();
// Removes that variable too. Call it before the first thread starts.
void PrepareEnvironment();

}  // namespace epochwall::etcd
