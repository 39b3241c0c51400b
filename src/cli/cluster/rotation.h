// Replaces keys without losing a packet.
//
// A rotation is a sequence of steps, and nodes that are one step apart still work together. The files alone say which
// step is next, so an interrupted rotation continues when it is run again. A local cluster takes all steps in one
// call. A deployment takes one step a call, and the operator copies it to the machines before the next.
#pragma once

#include "cli/cluster/cluster_directory.h"
#include "common/clock.h"

namespace epochwall::cluster {

enum class RotatedSecret {
  kCertificates,  // One step.
  kAuthority,     // Trust both authorities; issue from the new one; trust only the new one.
  kTunnelKey,     // Verify with both keys; sign with the new one; drop the old one.
};

// Returns whether the last step has been taken.
bool RotateSecret(const ClusterDirectory& operator_directory, RotatedSecret secret, Duration timeout);

}  // namespace epochwall::cluster
