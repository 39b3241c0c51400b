#include "switch/packet/tunnel_key.h"

#include <fmt/format.h>

#include <algorithm>
#include <optional>
#include <stdexcept>

#include "absl/strings/ascii.h"
#include "absl/strings/escaping.h"
#include "absl/strings/numbers.h"
#include "absl/strings/str_split.h"
#include "common/crypto.h"

namespace epochwall::packet {
namespace {

std::optional<TunnelKey> ParseKey(const std::vector<absl::string_view>& fields) {
  TunnelKey key;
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

TunnelProtection ParseTunnelProtection(const std::string& field, const std::string& text) {
  const std::string name = absl::AsciiStrToLower(text);
  if (name.empty() || name == "encrypt") return TunnelProtection::kEncrypt;
  if (name == "header") return TunnelProtection::kHeader;
  throw std::invalid_argument(fmt::format("{} is '{}', expected encrypt or header", field, text));
}

std::vector<TunnelKey> ParseTunnelKeys(const std::string& text, const std::string& file_name) {
  std::vector<TunnelKey> keys;
  int line_number = 0;
  for (const absl::string_view line : absl::StrSplit(text, '\n')) {
    ++line_number;
    const std::vector<absl::string_view> fields =
        absl::StrSplit(line.substr(0, line.find('#')), absl::ByAnyChar(" \t\r"), absl::SkipEmpty());
    if (fields.empty()) continue;
    const std::optional<TunnelKey> key = ParseKey(fields);
    if (!key) {
      throw std::invalid_argument(
          fmt::format("{}:{}: expected a key ID from 0 to 255 and 64 hexadecimal digits", file_name, line_number));
    }
    if (std::ranges::count(keys, key->id, &TunnelKey::id) != 0) {
      throw std::invalid_argument(fmt::format("{}:{}: key ID {} is repeated", file_name, line_number, key->id));
    }
    keys.push_back(*key);
  }
  if (keys.empty()) throw std::invalid_argument(file_name + " holds no tunnel key");
  return keys;
}

std::string FormatTunnelKeys(const std::vector<TunnelKey>& keys) {
  std::string text;
  for (const TunnelKey& key : keys) text += fmt::format("{} {:02x}\n", key.id, fmt::join(key.secret, ""));
  return text;
}

uint64_t ComputeKeysFingerprint(const std::vector<TunnelKey>& keys) {
  return ComputeFingerprint(FormatTunnelKeys(keys));
}

}  // namespace epochwall::packet
