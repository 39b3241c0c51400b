#include "common/config_file.h"

#include <fmt/format.h>

#include <stdexcept>

#include "common/files.h"

namespace epochwall {

proto::NodeConfig ReadConfigFile(const std::filesystem::path& path) {
  proto::NodeConfig config;
  ReadJsonFile(path, config);
  if (config.format_version() != kConfigFormatVersion) {
    throw std::invalid_argument(fmt::format("{}: format_version is {}; expected {}", path.string(),
                                            config.format_version(), kConfigFormatVersion));
  }
  return config;
}

}  // namespace epochwall
