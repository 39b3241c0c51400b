// Topology files, which say what runs on each machine. docs/deployment.md has the format.
#pragma once

#include <string>

#include "proto/cluster.pb.h"

namespace epochwall::cluster {

// Resolves host names. Throws std::invalid_argument, naming the line and the value, for a bad `yaml_text`.
// `keystone_file` gets the field `keystone`, whose secrets do not belong in a manifest.
proto::ClusterManifest ParseTopology(const std::string& yaml_text, std::string* keystone_file = nullptr);

}  // namespace epochwall::cluster
