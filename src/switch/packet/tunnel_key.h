#pragma once

#include <array>
#include <cstdint>
#include <string>
#include <vector>

namespace epochwall::packet {

enum class TunnelProtection : uint8_t {
  kEncrypt,
  kHeader,  // Inner packets are neither encrypted nor authenticated. Their headers and peer messages still are.
};

// "encrypt" or "header", in any letter case; empty means the first. Throws std::invalid_argument that names `field`.
TunnelProtection ParseTunnelProtection(const std::string& field, const std::string& text);

// One line of the tunnel key file. In a list of keys the first seals and all open.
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
