// Ethernet addresses.
#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <string_view>

#include "common/ip_address.h"

namespace epochwall {

// The first byte on the wire is in bits 40 to 47. 0 means "none".
enum class MacAddress : uint64_t {};

inline constexpr size_t kMacAddressSize = 6;
inline constexpr MacAddress kBroadcastMacAddress{0xffff'ffff'ffff};
// The switch's own, on every network and host. A frame for it is forwarded by its IP address.
inline constexpr MacAddress kSwitchMacAddress{0x0e45'5700'0001};

constexpr bool IsMulticast(MacAddress address) { return (static_cast<uint64_t>(address) >> 40 & 1) != 0; }

// The address in `network`'s /64 that has the modified EUI-64 identifier (RFC 4291, appendix A).
constexpr IpAddress MakeEui64Address(const IpAddress& network, MacAddress address) {
  const auto value = static_cast<uint64_t>(address);
  return {IpFamily::kV6, network.high, (value >> 24 ^ 0x020000) << 40 | uint64_t{0xfffe} << 24 | (value & 0xffffff)};
}

std::optional<MacAddress> ParseMacAddress(const std::string& text);
// `bytes` is 6 bytes in wire order.
std::optional<MacAddress> DecodeMacAddress(std::string_view bytes);
std::string EncodeMacAddress(MacAddress address);

}  // namespace epochwall
