// The header of an untagged Ethernet II frame.
#pragma once

#include <array>

#include "common/mac_address.h"
#include "switch/packet/bytes.h"

namespace epochwall::packet {

inline constexpr size_t kEthernetHeaderSize = 14;

enum class EtherType : uint16_t { kNone = 0, kIpv4 = 0x0800, kArp = 0x0806, kRarp = 0x8035, kIpv6 = 0x86dd };

constexpr EtherType GetEtherType(IpFamily family) {
  return family == IpFamily::kV4 ? EtherType::kIpv4 : EtherType::kIpv6;
}

inline MacAddress LoadMacAddress(const uint8_t* source) {
  return MacAddress{uint64_t{Load<uint32_t>(source)} << 16 | Load<uint16_t>(source + 4)};
}

inline void StoreMacAddress(uint8_t* destination, MacAddress address) {
  Store<uint32_t>(destination, static_cast<uint64_t>(address) >> 16);
  Store<uint16_t>(destination + 4, static_cast<uint64_t>(address));
}

// In wire format. The default stands for "no header".
class EthernetHeader {
 public:
  EthernetHeader() = default;
  EthernetHeader(MacAddress destination, MacAddress source, EtherType type) {
    StoreMacAddress(bytes_.data(), destination);
    StoreMacAddress(&bytes_[kMacAddressSize], source);
    Store<uint16_t>(&bytes_[2 * kMacAddressSize], static_cast<uint16_t>(type));
  }
  // `frame` has at least kEthernetHeaderSize bytes.
  explicit EthernetHeader(ByteSpan frame) { std::memcpy(bytes_.data(), frame.data(), bytes_.size()); }

  bool operator==(const EthernetHeader&) const = default;

  MacAddress GetDestination() const { return LoadMacAddress(bytes_.data()); }
  MacAddress GetSource() const { return LoadMacAddress(&bytes_[kMacAddressSize]); }
  EtherType GetType() const { return EtherType{Load<uint16_t>(&bytes_[2 * kMacAddressSize])}; }
  bool IsPresent() const { return GetType() != EtherType::kNone; }
  bool HasIpPayload() const { return GetType() == EtherType::kIpv4 || GetType() == EtherType::kIpv6; }
  ByteSpan bytes() const { return bytes_; }

 private:
  std::array<uint8_t, kEthernetHeaderSize> bytes_{};
};

}  // namespace epochwall::packet
