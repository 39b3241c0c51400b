// Adds and removes nodes while the rest of the cluster runs.
#pragma once

#include <string>
#include <vector>

#include "cli/cluster/cluster_directory.h"
#include "cli/cluster/manifest_builder.h"
#include "common/clock.h"

namespace epochwall::cluster {

// Whether the controllers must restart to learn that a node of `role` has joined or left.
inline bool IsListedByControllers(const std::string& role) { return role == kEtcdRole || role == kControllerRole; }

// Adds `count` nodes of `role` and returns their names. In a local cluster, where `machine` is
// empty, they are started and registered. Otherwise only the machine's directory is written.
std::vector<std::string> AddNodes(const ClusterDirectory& operator_directory, const std::string& role, uint32_t count,
                                  Machine machine, const std::optional<std::string>& host_id, Duration timeout);
// Sets the zone and the rack of the machines or nodes with `names`, and of their hosts in the API. A node stands for
// its machine, except in a local cluster. An empty label is left unchanged, and "none" is removed. Returns the node
// count.
size_t LabelNodes(const ClusterDirectory& operator_directory, const std::vector<std::string>& names,
                  const std::string& zone, const std::string& rack, Duration timeout);
// Unregisters a node, then stops it if it is local and deletes its key and state. A switch's host must have no ports.
void RemoveNode(const ClusterDirectory& operator_directory, const Node& node, Duration timeout);

}  // namespace epochwall::cluster
