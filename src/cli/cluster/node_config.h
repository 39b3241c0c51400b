// The files that are derived from cluster.json and hold absolute paths.
#pragma once

#include "cli/cluster/cluster_directory.h"

namespace epochwall::cluster {

// Writes the config_file of each of `nodes`, which are local. Edited settings stay.
void WriteNodeConfigs(const ClusterDirectory& directory, const NodeList& nodes);
// Writes openrc, clouds.yaml and prometheus-targets.json.
void WriteOperatorFiles(const ClusterDirectory& directory);

}  // namespace epochwall::cluster
