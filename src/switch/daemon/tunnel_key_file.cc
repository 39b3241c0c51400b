#include "switch/daemon/tunnel_key_file.h"

#include <fmt/format.h>

#include <algorithm>
#include <optional>

#include "absl/strings/ascii.h"
#include "absl/strings/escaping.h"
#include "absl/strings/numbers.h"
#include "absl/strings/str_split.h"
#include "common/files.h"

namespace epochwall::vswitch {
namespace {

std::optional<packet::TunnelKey> ParseKey(const std::vector<absl::string_view>& fields) {
  packet::TunnelKey key;
  uint32_t id = 0;
  if (fields.size() != 2 || !absl::SimpleAtoi(fields[0], &id) || id > UINT8_MAX) return std::nullopt;
  if (fields[1].size() != 2 * key.secret.size() || !std::ranges::all_of(fields[1], absl::ascii_isxdigit)) {
    return std::nullopt;
  }
  key.id = id;
  std::ranges::copy(absl::HexStringToBytes(fields[1]), key.secret.begin());
  return key;
}

}  // namespace

std::vector<packet::TunnelKey> ReadTunnelKeys(const std::filesystem::path& path) {
  const std::string text = ReadTextFile(path);
  std::vector<packet::TunnelKey> keys;
  int line_number = 0;
  for (const absl::string_view line : absl::StrSplit(text, '\n')) {
    ++line_number;
    const std::vector<absl::string_view> fields =
        absl::StrSplit(line.substr(0, line.find('#')), absl::ByAnyChar(" \t\r"), absl::SkipEmpty());
    if (fields.empty()) continue;
    const std::optional<packet::TunnelKey> key = ParseKey(fields);
    if (!key) {
      throw std::invalid_argument(
          fmt::format("{}:{}: expected a key ID from 0 to 255 and 64 hexadecimal digits", path.string(), line_number));
    }
    if (std::ranges::count(keys, key->id, &packet::TunnelKey::id) != 0) {
      throw std::invalid_argument(fmt::format("{}:{}: key ID {} is repeated", path.string(), line_number, key->id));
    }
    keys.push_back(*key);
  }
  if (keys.empty()) throw std::invalid_argument(path.string() + " holds no tunnel key");
  return keys;
}

}  // namespace epochwall::vswitch
