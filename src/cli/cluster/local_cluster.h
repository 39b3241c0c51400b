// Creates a cluster whose nodes all run on this machine, each with its own address in 127.0.0.0/8.
#pragma once

#include <filesystem>

#include "cli/cluster/cluster_directory.h"

namespace epochwall::cluster {

struct LocalClusterOptions {
  uint32_t host_count = 0;
  uint32_t relay_count = 0;  // 0 selects 3, or 5 from 500 hosts.
  uint32_t leaf_count = 0;
  uint32_t gateway_count = 0;
  uint32_t zone_count = 0;  // 0 leaves the nodes without a zone.
  proto::ClusterSettings settings;
};

// Writes keys and cluster.json to `path`, which must hold no cluster. Starts nothing: see StartCluster.
ClusterDirectory CreateLocalCluster(const std::filesystem::path& path, const LocalClusterOptions& options);

}  // namespace epochwall::cluster
