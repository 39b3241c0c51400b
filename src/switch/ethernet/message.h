// Frames that the switch itself sends to a guest, and the fields of their messages.
#pragma once

#include <optional>

#include "switch/packet/ethernet_header.h"
#include "switch/packet/ip_packet.h"

namespace epochwall::ethernet {

using packet::Bytes;
using packet::ByteSpan;
using packet::EthernetHeader;
using packet::EtherType;
using packet::IpPacket;

inline constexpr IpAddress kLinkLocalNetwork{IpFamily::kV6, 0xfe80'0000'0000'0000, 0};
// The source of router advertisements and DHCPv6 replies, and so the guests' default IPv6 router.
inline constexpr IpAddress kSwitchLinkLocalAddress = MakeEui64Address(kLinkLocalNetwork, kSwitchMacAddress);
inline constexpr IpAddress kAllNodesAddress{IpFamily::kV6, 0xff02'0000'0000'0000, 1};

struct Frame {
  bool operator==(const Frame&) const = default;

  EthernetHeader header;
  Bytes payload;
};

inline bool IsUnspecified(const IpAddress& address) { return address.high == 0 && address.low == 0; }
inline bool IsLinkLocal(const IpAddress& address) { return address.high == kLinkLocalNetwork.high; }
inline bool IsGroupAddress(const IpAddress& address) {
  return address.family == IpFamily::kV4 ? address.low >> 28 == 0xe : address.high >> 56 == 0xff;
}
MacAddress GetGroupMacAddress(const IpAddress& group);

// Appends big-endian fields.
class MessageWriter {
 public:
  template <typename Integer>
  MessageWriter& Write(std::type_identity_t<Integer> value) {
    packet::Store<Integer>(Extend(sizeof value), value);
    return *this;
  }
  MessageWriter& WriteBytes(ByteSpan bytes);
  MessageWriter& WriteAddress(const IpAddress& address);
  MessageWriter& WriteMacAddress(MacAddress address);
  MessageWriter& PadTo(size_t size);

  size_t size() const { return bytes_.size(); }
  const Bytes& bytes() const { return bytes_; }

 private:
  uint8_t* Extend(size_t byte_count);

  Bytes bytes_;
};

// Both return zero, and make `reader` invalid, past its end.
IpAddress ReadAddress(packet::Reader& reader, IpFamily family);
MacAddress ReadMacAddress(packet::Reader& reader);

// Those of `addresses` that are of `family`, in wire format.
Bytes EncodeAddresses(std::span<const IpAddress> addresses, IpFamily family);

}  // namespace epochwall::ethernet
