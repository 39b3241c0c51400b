// Rewrites a node's config.json without losing the operator's edits. An edit is a difference from
// config.generated.json, which has what was last derived from cluster.json.
#pragma once

#include <filesystem>

#include "proto/config.pb.h"

namespace epochwall::cluster {

// Throws CommandError, and changes nothing, if `config_file` is invalid.
void UpdateConfigFile(const std::filesystem::path& config_file, const proto::NodeConfig& generated);

}  // namespace epochwall::cluster
