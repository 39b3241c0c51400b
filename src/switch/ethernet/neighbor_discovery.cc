#include "switch/ethernet/neighbor_discovery.h"

#include <netinet/icmp6.h>

#include "switch/packet/builder.h"

namespace epochwall::ethernet {
namespace {

constexpr size_t kHopLimitOffset = 7;
constexpr uint32_t kRouterFlag = 0x8000'0000;
constexpr uint32_t kSolicitedFlag = 0x4000'0000;
constexpr uint32_t kOverrideFlag = 0x2000'0000;

Frame BuildNeighborAdvertisement(MacAddress client, const IpAddress& destination, const IpAddress& target,
                                 const Neighbor& neighbor) {
  MessageWriter body;
  StartDiscoveryOption(body.WriteAddress(target), ND_OPT_TARGET_LINKADDR, 8).WriteMacAddress(neighbor.mac_address);
  const uint32_t flags =
      kOverrideFlag | (neighbor.is_router ? kRouterFlag : 0) | (destination != kAllNodesAddress ? kSolicitedFlag : 0);
  return BuildDiscoveryMessage({client, neighbor.mac_address, EtherType::kIpv6}, {target, destination},
                               ND_NEIGHBOR_ADVERT, flags, body);
}

}  // namespace

Frame BuildDiscoveryMessage(const EthernetHeader& header, const packet::PacketBuilder& builder, uint8_t type,
                            uint32_t parameter, const MessageWriter& body) {
  Frame frame{header, builder.BuildIcmp(type, 0, parameter, body.bytes())};
  frame.payload[kHopLimitOffset] = UINT8_MAX;
  return frame;
}

MessageWriter& StartDiscoveryOption(MessageWriter& writer, uint8_t type, size_t size) {
  return writer.Write<uint8_t>(type).Write<uint8_t>(size / 8);
}

Response RespondToNeighborSolicitation(const Link& link, MacAddress client, const IpPacket& ip) {
  packet::Reader reader(ip.bytes.subspan(ip.payload_offset));
  const IpAddress target = ReadAddress(reader, IpFamily::kV6);
  if (!reader.is_valid()) return {Response::Status::kMalformed};
  const bool is_probe = IsUnspecified(ip.tuple.source);
  // Duplicate address detection must find no conflict for an address that the guest may use.
  if (is_probe && link.port.OwnsAddress(target)) return {};
  const std::optional<Neighbor> neighbor = link.FindNeighbor(target);
  if (!neighbor)
    return {.announcement = {.addresses = {target}, .is_denial = true}, .is_neighbor_unknown = !IsLinkLocal(target)};
  return {.reply = is_probe ? BuildUnsolicitedAdvertisement(target, *neighbor)
                            : BuildNeighborAdvertisement(client, ip.tuple.source, target, *neighbor)};
}

Frame BuildNeighborProbe(const IpAddress& address, uint32_t nonce, bool is_multicast) {
  const IpAddress group{IpFamily::kV6, kAllNodesAddress.high, 0x1'ff00'0000 | (address.low & 0xff'ffff)};
  MessageWriter body;
  StartDiscoveryOption(body.WriteAddress(address), ND_OPT_SOURCE_LINKADDR, 8).WriteMacAddress(kSwitchMacAddress);
  return BuildDiscoveryMessage({GetGroupMacAddress(group), kSwitchMacAddress, EtherType::kIpv6},
                               {packet::MakeProbeSource(nonce), is_multicast ? group : address}, ND_NEIGHBOR_SOLICIT, 0,
                               body);
}

Frame BuildUnsolicitedAdvertisement(const IpAddress& address, const Neighbor& neighbor) {
  return BuildNeighborAdvertisement(GetGroupMacAddress(kAllNodesAddress), kAllNodesAddress, address, neighbor);
}

Frame BuildSolicitationFrom(const IpAddress& address, const Neighbor& neighbor, const IpAddress& target,
                            MacAddress target_mac_address) {
  MessageWriter body;
  StartDiscoveryOption(body.WriteAddress(target), ND_OPT_SOURCE_LINKADDR, 8).WriteMacAddress(neighbor.mac_address);
  return BuildDiscoveryMessage({target_mac_address, neighbor.mac_address, EtherType::kIpv6}, {address, target},
                               ND_NEIGHBOR_SOLICIT, 0, body);
}

}  // namespace epochwall::ethernet
