#include "switch/ethernet/neighbor_discovery.h"

#include <netinet/icmp6.h>

#include <set>

#include "switch/packet/builder.h"

namespace epochwall::ethernet {
namespace {

using AddressMode = policy::Subnet::AddressMode;

constexpr size_t kHopLimitOffset = 7;
constexpr uint32_t kRouterFlag = 0x8000'0000;
constexpr uint32_t kSolicitedFlag = 0x4000'0000;
constexpr uint32_t kOverrideFlag = 0x2000'0000;
constexpr uint8_t kRouteOption = 24;
constexpr uint8_t kNameServerOption = 25;
constexpr uint32_t kGuestHopLimit = 64;
constexpr uint32_t kRouterLifetimeSeconds = 9000;  // The maximum.
constexpr uint32_t kPreferredLifetimeSeconds = 4 * 3600;
constexpr uint32_t kValidLifetimeSeconds = 24 * 3600;
constexpr size_t kMaxNameServerCount = 16;

// A guest accepts these messages only with a hop limit of 255.
Frame BuildMessage(const EthernetHeader& header, const packet::PacketBuilder& builder, uint8_t type, uint32_t parameter,
                   const MessageWriter& body) {
  Frame frame{header, builder.BuildIcmp(type, 0, parameter, body.bytes())};
  frame.payload[kHopLimitOffset] = UINT8_MAX;
  return frame;
}

// `size` includes the type and the length.
MessageWriter& StartOption(MessageWriter& writer, uint8_t type, size_t size) {
  return writer.Write<uint8_t>(type).Write<uint8_t>(size / 8);
}

Frame BuildNeighborAdvertisement(MacAddress client, const IpAddress& destination, const IpAddress& target,
                                 const Neighbor& neighbor) {
  MessageWriter body;
  StartOption(body.WriteAddress(target), ND_OPT_TARGET_LINKADDR, 8).WriteMacAddress(neighbor.mac_address);
  const uint32_t flags =
      kOverrideFlag | (neighbor.is_router ? kRouterFlag : 0) | (destination != kAllNodesAddress ? kSolicitedFlag : 0);
  return BuildMessage({client, neighbor.mac_address, EtherType::kIpv6}, {target, destination}, ND_NEIGHBOR_ADVERT,
                      flags, body);
}

// Adds options for as long as the advertisement fits the MTU.
class AdvertisementOptions {
 public:
  explicit AdvertisementOptions(size_t mtu) : max_size_(mtu - packet::kIpv6HeaderSize - packet::kIcmpHeaderSize) {
    body_.Write<uint64_t>(0);  // The guest keeps its own reachable time and retransmission timer.
    StartOption(body_, ND_OPT_SOURCE_LINKADDR, 8).WriteMacAddress(kSwitchMacAddress);
    StartOption(body_, ND_OPT_MTU, 8).Write<uint16_t>(0).Write<uint32_t>(mtu);
  }

  void AddPrefix(const IpPrefix& prefix, bool is_autonomous) {
    if (!TryStartOption(ND_OPT_PREFIX_INFORMATION, 32)) return;
    body_.Write<uint8_t>(prefix.length);
    body_.Write<uint8_t>(ND_OPT_PI_FLAG_ONLINK | (is_autonomous ? ND_OPT_PI_FLAG_AUTO : 0));
    body_.Write<uint32_t>(kValidLifetimeSeconds).Write<uint32_t>(kPreferredLifetimeSeconds).Write<uint32_t>(0);
    body_.WriteAddress(prefix.address);
  }
  void AddNameServers(std::span<const IpAddress> servers) {
    const Bytes addresses =
        EncodeAddresses(servers.first(std::min(servers.size(), kMaxNameServerCount)), IpFamily::kV6);
    if (addresses.empty() || !TryStartOption(kNameServerOption, 8 + addresses.size())) return;
    body_.Write<uint16_t>(0).Write<uint32_t>(kRouterLifetimeSeconds).WriteBytes(addresses);
  }
  void AddRoute(const IpPrefix& destination) {
    if (!TryStartOption(kRouteOption, 24)) return;
    body_.Write<uint8_t>(destination.length).Write<uint8_t>(0).Write<uint32_t>(kRouterLifetimeSeconds);
    body_.WriteAddress(destination.address);
  }

  const MessageWriter& body() const { return body_; }

 private:
  bool TryStartOption(uint8_t type, size_t size) {
    if (body_.size() + size > max_size_) return false;
    StartOption(body_, type, size);
    return true;
  }

  size_t max_size_;
  MessageWriter body_;
};

}  // namespace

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
  StartOption(body.WriteAddress(address), ND_OPT_SOURCE_LINKADDR, 8).WriteMacAddress(kSwitchMacAddress);
  return BuildMessage({GetGroupMacAddress(group), kSwitchMacAddress, EtherType::kIpv6},
                      {packet::MakeProbeSource(nonce), is_multicast ? group : address}, ND_NEIGHBOR_SOLICIT, 0, body);
}

Frame BuildUnsolicitedAdvertisement(const IpAddress& address, const Neighbor& neighbor) {
  return BuildNeighborAdvertisement(GetGroupMacAddress(kAllNodesAddress), kAllNodesAddress, address, neighbor);
}

std::optional<Frame> BuildRouterAdvertisement(const Link& link) {
  AdvertisementOptions options(link.port.mtu);
  std::set<const policy::Subnet*> listed_subnets;
  std::vector<IpAddress> name_servers;
  std::vector<IpPrefix> routes;
  uint32_t flags = 0;
  bool has_gateway = false;
  for (const auto& [address, subnet] : link.ListFixedIps(IpFamily::kV6)) {
    const AddressMode mode = subnet->address_mode;
    if (mode == AddressMode::kStatic || !listed_subnets.insert(subnet).second) continue;
    if (mode != AddressMode::kSlaac) flags |= ND_RA_FLAG_OTHER | (mode == AddressMode::kDhcp ? ND_RA_FLAG_MANAGED : 0);
    has_gateway |= subnet->gateway.has_value();
    options.AddPrefix(subnet->prefix, mode != AddressMode::kDhcp);
    name_servers.insert(name_servers.end(), subnet->name_servers.begin(), subnet->name_servers.end());
    for (const policy::Router::ExtraRoute& route : subnet->routes) routes.push_back(route.destination);
  }
  if (listed_subnets.empty()) return std::nullopt;
  options.AddNameServers(name_servers);
  for (const IpPrefix& destination : routes) options.AddRoute(destination);
  if (!has_gateway) {
    for (const IpPrefix& prefix : link.ListOtherSubnets(IpFamily::kV6)) options.AddPrefix(prefix, false);
  }
  return BuildMessage({GetGroupMacAddress(kAllNodesAddress), kSwitchMacAddress, EtherType::kIpv6},
                      {kSwitchLinkLocalAddress, kAllNodesAddress}, ND_ROUTER_ADVERT,
                      kGuestHopLimit << 24 | flags << 16 | (has_gateway ? kRouterLifetimeSeconds : 0), options.body());
}

}  // namespace epochwall::ethernet
