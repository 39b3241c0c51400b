// Generates and rotates the keys of the tunnel key file.
#pragma once

#include <vector>

#include "switch/packet/tunnel_key.h"

namespace epochwall::cluster {

std::vector<packet::TunnelKey> ReadTunnelKeys(const std::string& path);
packet::TunnelKey GenerateTunnelKey(uint8_t id);
// Returns what follows `keys` in the sequence (old), (old, new), (new, old), (new). Switches that are one step apart
// accept each other's packets. Throws std::invalid_argument unless there are one or two keys.
std::vector<packet::TunnelKey> AdvanceTunnelKeys(const std::vector<packet::TunnelKey>& keys);

}  // namespace epochwall::cluster
