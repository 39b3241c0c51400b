// Tells whether an etcd member votes. Its own health check passes as a learner too.
#pragma once

#include "cli/cluster/cluster_directory.h"

namespace epochwall::cluster {

// Returns an empty string if the local `member` and every other running member list it as a voter, under one ID.
std::string DescribeVotingProblem(const Node& member);

}  // namespace epochwall::cluster
