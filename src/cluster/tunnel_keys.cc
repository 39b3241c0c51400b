#include "cluster/tunnel_keys.h"

#include <fmt/format.h>

#include <sstream>
#include <stdexcept>
#include <vector>

#include "absl/strings/escaping.h"
#include "common/crypto.h"

namespace epochwall::cluster {
namespace {

constexpr size_t kKeyBytes = 32;
constexpr unsigned kKeyIdCount = 256;

struct TunnelKey {
  unsigned id = 0;
  std::string hex;
};

TunnelKey GenerateKey(unsigned id) { return {id, absl::BytesToHexString(GenerateRandomBytes(kKeyBytes))}; }

std::string FormatKey(const TunnelKey& key) { return fmt::format("{} {}\n", key.id, key.hex); }

std::vector<TunnelKey> ParseKeys(const std::string& contents) {
  std::vector<TunnelKey> keys;
  std::istringstream input(contents);
  for (TunnelKey key; input >> key.id >> key.hex;) keys.push_back(key);
  if (!input.eof() || keys.empty() || keys.size() > 2) {
    throw std::invalid_argument("the tunnel key file must hold one or two lines of the form KEY_ID HEX");
  }
  return keys;
}

}  // namespace

std::string GenerateTunnelKeyFile() { return FormatKey(GenerateKey(0)); }

std::string AdvanceTunnelKeyFile(const std::string& contents) {
  const std::vector<TunnelKey> keys = ParseKeys(contents);
  const unsigned next_id = (keys[0].id + 1) % kKeyIdCount;
  if (keys.size() == 1) return FormatKey(keys[0]) + FormatKey(GenerateKey(next_id));
  if (keys[1].id == next_id) return FormatKey(keys[1]) + FormatKey(keys[0]);
  return FormatKey(keys[0]);
}

bool HasSingleTunnelKey(const std::string& contents) { return ParseKeys(contents).size() == 1; }

}  // namespace epochwall::cluster
