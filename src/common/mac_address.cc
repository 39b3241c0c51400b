#include "common/mac_address.h"

#include <netinet/ether.h>

namespace epochwall {

std::optional<MacAddress> ParseMacAddress(const std::string& text) {
  ether_addr address{};
  if (ether_aton_r(text.c_str(), &address) == nullptr) return std::nullopt;
  return DecodeMacAddress({reinterpret_cast<const char*>(address.ether_addr_octet), kMacAddressSize});
}

std::optional<MacAddress> DecodeMacAddress(std::string_view bytes) {
  if (bytes.size() != kMacAddressSize) return std::nullopt;
  uint64_t value = 0;
  for (const char byte : bytes) value = value << 8 | static_cast<uint8_t>(byte);
  return MacAddress{value};
}

std::string EncodeMacAddress(MacAddress address) {
  std::string bytes;
  for (int shift = 40; shift >= 0; shift -= 8) bytes += static_cast<char>(static_cast<uint64_t>(address) >> shift);
  return bytes;
}

}  // namespace epochwall
