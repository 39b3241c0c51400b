// Replaces keys without losing a packet.
//
// A rotation is a sequence of steps, and nodes that are one step apart still work together. The files alone say which
// step is next, so an interrupted rotation continues when it is run again. A local cluster takes all steps in one
// call. A deployment takes one step a call, and the operator copies it to the machines before the next.
#pragma once

#include "cli/cluster/key_survey.h"
#include "common/clock.h"

namespace epochwall::cluster {

struct RotationOptions {
  Secret secret = Secret::kCertificates;
  Duration timeout{};
  std::vector<std::string> skipped_nodes;  // These may be cut off.
};

// Returns whether the last step has been taken. Throws CommandError, naming the nodes, unless every node has loaded the
// step before.
bool RotateSecret(const ClusterDirectory& operator_directory, const RotationOptions& options);

}  // namespace epochwall::cluster
