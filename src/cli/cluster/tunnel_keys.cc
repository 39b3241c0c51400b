#include "cli/cluster/tunnel_keys.h"

#include <fmt/format.h>

#include <algorithm>
#include <stdexcept>

#include "common/crypto.h"
#include "common/files.h"

namespace epochwall::cluster {

std::vector<packet::TunnelKey> ReadTunnelKeys(const std::string& path) {
  return packet::ParseTunnelKeys(ReadTextFile(path), path);
}

packet::TunnelKey GenerateTunnelKey(uint8_t id) {
  packet::TunnelKey key{id};
  std::ranges::copy(GenerateRandomBytes(key.secret.size()), key.secret.begin());
  return key;
}

std::vector<packet::TunnelKey> AdvanceTunnelKeys(const std::vector<packet::TunnelKey>& keys) {
  if (keys.empty() || keys.size() > 2) {
    throw std::invalid_argument(fmt::format("the tunnel key file holds {} keys; a rotation needs 1 or 2", keys.size()));
  }
  const auto next_id = static_cast<uint8_t>(keys[0].id + 1);
  if (keys.size() == 1) return {keys[0], GenerateTunnelKey(next_id)};
  if (keys[1].id == next_id) return {keys[1], keys[0]};
  return {keys[0]};
}

}  // namespace epochwall::cluster
