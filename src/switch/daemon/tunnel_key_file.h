#pragma once

#include <filesystem>
#include <vector>

#include "packet/tunnel_key.h"

namespace epochwall::vswitch {

// Reads one "KEY_ID HEX" a line, ignoring blank lines and "#" comments. Throws std::invalid_argument with the line
// number, never with the line's contents.
std::vector<packet::TunnelKey> ReadTunnelKeys(const std::filesystem::path& path);

}  // namespace epochwall::vswitch
