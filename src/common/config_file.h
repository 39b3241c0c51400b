// A node's configuration file.
#pragma once

#include <cstdint>
#include <filesystem>

#include "proto/config.pb.h"

namespace epochwall {

inline constexpr uint32_t kConfigFormatVersion = 1;

// Throws, naming `path`, if the file is invalid or has another format_version.
proto::NodeConfig ReadConfigFile(const std::filesystem::path& path);

}  // namespace epochwall
