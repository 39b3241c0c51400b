#include "switch/ethernet/responder.h"

#include <netinet/icmp6.h>
#include <netinet/ip_icmp.h>

#include "switch/ethernet/arp.h"
#include "switch/ethernet/dhcp4.h"
#include "switch/ethernet/dhcp6.h"
#include "switch/ethernet/neighbor_discovery.h"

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

bool IsDhcpReply(const IpPacket& ip) { return IsDatagramTo(ip, kDhcp4ClientPort, kDhcp6ClientPort); }

// A relay agent sends from the server's port, and its packets are forwarded.
bool IsDhcpRequest(const IpPacket& ip) {
  return IsDatagramTo(ip, kDhcp4ServerPort, kDhcp6ServerPort) && ip.tuple.ports.src_port != ip.tuple.ports.dst_port;
}

bool IsGroupMembershipReport(const IpPacket& ip) {
  if (ip.tuple.source.family == IpFamily::kV4) return ip.tuple.protocol == IPPROTO_IGMP;
  const uint8_t type = GetIcmpRequestType(ip);
  return type == MLD_LISTENER_REPORT || type == MLD_LISTENER_REDUCTION || type == kMldV2Report;
}

Response RespondToNeighborDiscovery(const Link& link, MacAddress client, const IpPacket& ip) {
  const uint8_t type = GetIcmpRequestType(ip);
  if (type == ND_ROUTER_SOLICIT) return {.reply = BuildRouterAdvertisement(link)};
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

bool IsLinkRequest(const IpPacket& ip) { return IsNeighborDiscovery(ip) || IsDhcpRequest(ip); }

bool IsForSwitch(const EthernetHeader& header, const IpPacket& ip) {
  if (IsMulticast(header.GetDestination())) return ip.tuple.protocol != packet::kVrrpProtocol;
  return ip.tuple.protocol != IPPROTO_TCP && (IsNeighborDiscovery(ip) || IsDhcpRequest(ip));
}

Response RespondToFrame(const Link& link, const EthernetHeader& header, ByteSpan payload) {
  if (header.GetType() == EtherType::kArp) return RespondToArp(link, header.GetSource(), payload);
  if (header.GetType() == EtherType::kRarp) return {};  // QEMU sends these after a migration.
  if (!header.HasIpPayload()) return {Status::kUnsupported};
  IpPacket ip;
  if (!packet::ParseIpPacket(payload, ip)) return {Status::kMalformed};
  if (ip.fragment != packet::FragmentKind::kNone) return {Status::kUnsupported};
  if (IsNeighborDiscovery(ip)) return RespondToNeighborDiscovery(link, header.GetSource(), ip);
  if (IsDhcpRequest(ip)) {
    const auto respond = ip.tuple.source.family == IpFamily::kV4 ? RespondToDhcp4 : RespondToDhcp6;
    return respond(link, header.GetSource(), ip);
  }
  if (IsLinkConfiguration(ip)) return {Status::kForged};
  return {IsGroupMembershipReport(ip) ? Status::kHandled : Status::kUnsupported};
}

}  // namespace epochwall::ethernet
