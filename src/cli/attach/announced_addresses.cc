#include "cli/attach/announced_addresses.h"

#include <net/ethernet.h>
#include <netinet/icmp6.h>

#include "switch/io/tun_offload.h"
#include "switch/packet/announcement.h"

namespace epochwall::attach {
namespace {

constexpr size_t kArpSenderOffset = 14;
constexpr size_t kArpTargetOffset = 24;
constexpr size_t kIpv4ProtocolOffset = 9;
constexpr size_t kIpv6NextHeaderOffset = 6;
constexpr size_t kIpv6HopLimitOffset = 7;
constexpr size_t kIcmpTypeOffset = 40;
constexpr size_t kAdvertisementFlagsOffset = 44;
constexpr size_t kAdvertisementTargetOffset = 48;
constexpr uint8_t kSolicitedFlag = 0x40;
constexpr uint8_t kOverrideFlag = 0x20;
static_assert(sizeof(vswitch::OffloadHeader) + ETHER_HDR_LEN + kAdvertisementTargetOffset + 16 <=
              sizeof(MessagePrefix));

}  // namespace

std::optional<std::string> FindAnnouncedAddress(const MessagePrefix& message, bool is_ethernet) {
  const uint8_t* const payload = &message[sizeof(vswitch::OffloadHeader) + (is_ethernet ? ETHER_HDR_LEN : 0)];
  const auto get_field = [&](size_t offset, size_t size) {
    return std::string(payload + offset, payload + offset + size);
  };
  if (is_ethernet && (payload[-2] << 8 | payload[-1]) == ETHERTYPE_ARP) {
    std::string sender = get_field(kArpSenderOffset, 4);
    return sender == get_field(kArpTargetOffset, 4) ? std::optional(std::move(sender)) : std::nullopt;
  }
  const bool is_announcement = payload[0] >> 4 == 6 && payload[kIpv6NextHeaderOffset] == IPPROTO_ICMPV6 &&
                               payload[kIpv6HopLimitOffset] == UINT8_MAX &&
                               payload[kIcmpTypeOffset] == ND_NEIGHBOR_ADVERT &&
                               (payload[kAdvertisementFlagsOffset] & (kSolicitedFlag | kOverrideFlag)) == kOverrideFlag;
  return is_announcement ? std::optional(get_field(kAdvertisementTargetOffset, 16)) : std::nullopt;
}

std::optional<VrrpPacket> FindVrrpPacket(const MessagePrefix& message, size_t size, bool is_ethernet) {
  const size_t offset = sizeof(vswitch::OffloadHeader) + (is_ethernet ? ETHER_HDR_LEN : 0);
  const uint8_t* const payload = &message[offset];
  const uint32_t version = payload[0] >> 4;
  if (size <= offset || (version != 4 && version != 6) ||
      payload[version == 4 ? kIpv4ProtocolOffset : kIpv6NextHeaderOffset] != packet::kVrrpProtocol) {
    return std::nullopt;
  }
  const uint8_t router_id = payload[(version == 4 ? packet::kIpv4HeaderSize : packet::kIpv6HeaderSize) + 1];
  return VrrpPacket{version << 8 | router_id, {payload, message.data() + std::min(size, message.size())}};
}

}  // namespace epochwall::attach
