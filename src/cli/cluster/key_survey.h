// Compares the keys that the running nodes have loaded with those in the operator directory.
#pragma once

#include "cli/cluster/cluster_directory.h"
#include "common/clock.h"

namespace epochwall::cluster {

enum class Secret { kCertificates, kAuthority, kTunnelKey, kOperatorToken };

struct KeyProblem {
  std::string node_name;
  bool is_outdated = false;  // Otherwise the node did not say what it has loaded.
  std::string message;
};

// The files of `node` in the operator directory.
proto::TlsFiles GetTlsFiles(const ClusterDirectory& directory, const Node& node);
bool UsesSecret(const Node& node, Secret secret);
// Asks the nodes that use any of `secrets`, and returns at most one problem for each. `timeout` is for one node.
std::vector<KeyProblem> SurveyKeys(const ClusterDirectory& operator_directory, const std::vector<Secret>& secrets,
                                   Duration timeout);

}  // namespace epochwall::cluster
