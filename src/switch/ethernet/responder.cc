#include "switch/ethernet/responder.h"

#include <netinet/icmp6.h>
#include <netinet/ip_icmp.h>

#include "switch/ethernet/arp.h"
#include "switch/ethernet/dhcp4.h"
#include "switch/ethernet/dhcp6.h"
#include "switch/ethernet/neighbor_discovery.h"
#include "switch/ethernet/router_advertisement.h"
#include "switch/packet/builder.h"

namespace epochwall::ethernet {
namespace {

using Status = Response::Status;

constexpr uint8_t kMldV2Report = 143;

// 0 for a reply, an error or another protocol.
uint8_t GetIcmpRequestType(const IpPacket& ip) {
  const packet::Tuple& tuple = ip.tuple;
  return tuple.IsIcmp() && !ip.is_icmp_error && !tuple.ports.is_icmp_reply ? tuple.ports.dst_port >> 8 : 0;
}

bool IsNeighborDiscovery(const IpPacket& ip) {
  const uint8_t type = GetIcmpRequestType(ip);
  return ip.tuple.source.family == IpFamily::kV6 && type >= ND_ROUTER_SOLICIT && type <= ND_REDIRECT;
}

bool IsDatagramTo(const IpPacket& ip, uint16_t ipv4_port, uint16_t ipv6_port) {
  return ip.tuple.protocol == IPPROTO_UDP && !ip.is_icmp_error &&
         ip.tuple.ports.dst_port == (ip.tuple.source.family == IpFamily::kV4 ? ipv4_port : ipv6_port);
}

// A client may accept a reply from any source port. A fragment need not show the message's type.
bool IsDhcpReply(const IpPacket& ip) {
  constexpr uint8_t kBootReply = 2;
  constexpr std::array<uint8_t, 3> kDhcp6ServerTypes = {2, 7, 10};  // Advertise, Reply and Reconfigure.
  if (!IsDatagramTo(ip, kDhcp4ClientPort, kDhcp6ClientPort)) return false;
  const bool is_ipv4 = ip.tuple.source.family == IpFamily::kV4;
  if (ip.tuple.ports.src_port == (is_ipv4 ? kDhcp4ServerPort : kDhcp6ServerPort) ||
      ip.fragment != packet::FragmentKind::kNone)
    return true;
  const auto type = packet::Reader(ip.bytes.subspan(ip.payload_offset)).Read<uint8_t>();
  return is_ipv4 ? type == kBootReply : std::ranges::count(kDhcp6ServerTypes, type) > 0;
}

// A relay agent sends from the server's port, and its packets are forwarded.
bool IsDhcpRequest(const IpPacket& ip) {
  return IsDatagramTo(ip, kDhcp4ServerPort, kDhcp6ServerPort) && ip.tuple.ports.src_port != ip.tuple.ports.dst_port;
}

// A renewal goes to the server of the lease, whose subnet the port may have left, or whose gateway_ip may have changed.
bool IsToDhcpServer(const Link& link, const IpPacket& ip) {
  const packet::Tuple& tuple = ip.tuple;
  const IpAddress& address = tuple.destination;
  if (IsUnspecified(tuple.source) || IsGroupAddress(address)) return true;
  if (address.family == IpFamily::kV6) return address == kSwitchLinkLocalAddress;
  const auto has_server = [&](const policy::Subnet* subnet) {
    return subnet != nullptr && GetDhcpServerAddress(*subnet) == address;
  };
  return address.low == UINT32_MAX || has_server(link.tenant.link_table().FindSubnet(link.port.network, address)) ||
         std::ranges::any_of(link.ListFixedIps(IpFamily::kV4), has_server, &FixedIp::subnet) ||
         (ip.fragment == packet::FragmentKind::kNone && IsDhcp4Renewal(link, ip));
}

// To the guest's default IPv6 router.
bool IsEchoToSwitch(const IpPacket& ip) {
  return ip.tuple.destination == kSwitchLinkLocalAddress && GetIcmpRequestType(ip) == ICMP6_ECHO_REQUEST;
}

Response RespondToRouterSolicitation(const Link& link) {
  std::vector<Frame> frames = BuildRouterAdvertisements(ListRouterSettings(link));
  if (frames.empty()) return {};
  return {.reply = std::move(frames.front()), .further_replies = {frames.begin() + 1, frames.end()}};
}

bool IsGroupMembershipReport(const IpPacket& ip) {
  if (ip.tuple.source.family == IpFamily::kV4) return ip.tuple.protocol == IPPROTO_IGMP;
  const uint8_t type = GetIcmpRequestType(ip);
  return type == MLD_LISTENER_REPORT || type == MLD_LISTENER_REDUCTION || type == kMldV2Report;
}

Response RespondToNeighborDiscovery(const Link& link, MacAddress client, const IpPacket& ip) {
  const uint8_t type = GetIcmpRequestType(ip);
  if (type == ND_ROUTER_SOLICIT) return RespondToRouterSolicitation(link);
  if (type == ND_NEIGHBOR_SOLICIT) return RespondToNeighborSolicitation(link, client, ip);
  if (type != ND_NEIGHBOR_ADVERT) return {Status::kForged};
  const packet::AddressAnnouncement announcement = packet::ParseAddressAnnouncement(ip);
  const std::vector<IpAddress>& addresses = announcement.addresses;
  if (addresses.empty() || IsLinkLocal(addresses.front())) return {};
  return link.port.OwnsAddress(addresses.front()) ? Response{.announcement = announcement} : Response{Status::kForged};
}

}  // namespace

bool IsLinkConfiguration(const IpPacket& ip) {
  if (ip.tuple.protocol == IPPROTO_TCP) return false;
  const uint8_t type = ip.tuple.source.family == IpFamily::kV4 ? GetIcmpRequestType(ip) : 0;
  return type == ICMP_REDIRECT || type == ICMP_ROUTERADVERT || IsNeighborDiscovery(ip) || IsDhcpReply(ip);
}

bool IsLinkRequest(const IpPacket& ip) { return IsNeighborDiscovery(ip) || IsDhcpRequest(ip) || IsEchoToSwitch(ip); }

bool IsForSwitch(const Link& link, const EthernetHeader& header, const IpPacket& ip) {
  if (IsMulticast(header.GetDestination())) return ip.tuple.protocol != packet::kVrrpProtocol;
  if (ip.tuple.protocol == IPPROTO_TCP) return false;
  return IsLinkConfiguration(ip) || IsEchoToSwitch(ip) || (IsDhcpRequest(ip) && IsToDhcpServer(link, ip));
}

Response RespondToFrame(const Link& link, const EthernetHeader& header, ByteSpan payload) {
  if (header.GetType() == EtherType::kArp) return RespondToArp(link, header.GetSource(), payload);
  if (header.GetType() == EtherType::kRarp) return {};  // QEMU sends these after a migration.
  if (!header.HasIpPayload()) return {Status::kUnsupported};
  IpPacket ip;
  if (!packet::ParseIpPacket(payload, ip)) return {Status::kMalformed};
  if (ip.fragment != packet::FragmentKind::kNone) return {IsDhcpReply(ip) ? Status::kForged : Status::kUnsupported};
  if (IsEchoToSwitch(ip))
    return {.reply = Frame{{header.GetSource(), kSwitchMacAddress, EtherType::kIpv6}, packet::ReflectEchoRequest(ip)}};
  if (IsNeighborDiscovery(ip)) return RespondToNeighborDiscovery(link, header.GetSource(), ip);
  if (IsDhcpRequest(ip)) {
    const auto respond = ip.tuple.source.family == IpFamily::kV4 ? RespondToDhcp4 : RespondToDhcp6;
    return respond(link, header.GetSource(), ip);
  }
  if (IsLinkConfiguration(ip)) return {Status::kForged};
  return {IsGroupMembershipReport(ip) ? Status::kHandled : Status::kUnsupported};
}

}  // namespace epochwall::ethernet
