#pragma once

#include <array>
#include <cstdint>
#include <string>
#include <vector>

namespace epochwall::packet {

// One line of the tunnel key file. In a list of keys the first signs and all verify.
struct TunnelKey {
  uint8_t id = 0;
  std::array<uint8_t, 32> secret{};
};

// Reads one "KEY_ID HEX" a line, ignoring blank lines and "#" comments. Throws std::invalid_argument with `file_name`
// and the line number, never with the line's contents.
std::vector<TunnelKey> ParseTunnelKeys(const std::string& text, const std::string& file_name);
std::string FormatTunnelKeys(const std::vector<TunnelKey>& keys);
uint64_t ComputeKeysFingerprint(const std::vector<TunnelKey>& keys);

}  // namespace epochwall::packet
