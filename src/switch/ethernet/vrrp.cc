#include "switch/ethernet/vrrp.h"

#include <set>

#include "switch/packet/announcement.h"
#include "switch/packet/builder.h"

namespace epochwall::ethernet {
namespace {

constexpr IpAddress kIpv4Group = IpAddress::FromV4(0xe000'0012);
constexpr IpAddress kIpv6Group{IpFamily::kV6, 0xff02'0000'0000'0000, 0x12};
constexpr size_t kMaxReceiverCount = 16;

// The first address that leads to `port` alone.
std::optional<IpAddress> FindUnicastAddress(const policy::Scope& tenant, const policy::Port& port, IpFamily family) {
  for (const auto& [address, length] : port.addresses) {
    if (address.family == family && length == GetBitCount(family) && tenant.IsSoleOwner(port, address)) return address;
  }
  return std::nullopt;
}

}  // namespace

bool IsMulticastVrrp(const IpPacket& ip) {
  const packet::Tuple& tuple = ip.tuple;
  return tuple.protocol == packet::kVrrpProtocol &&
         (tuple.destination == kIpv4Group || tuple.destination == kIpv6Group) && !ip.is_icmp_error &&
         ip.fragment == packet::FragmentKind::kNone;
}

std::vector<Bytes> EncapsulateVrrp(const Link& link, const IpPacket& advertisement) {
  const auto& [tenant, port] = link;
  const IpFamily family = advertisement.tuple.source.family;
  // An IPv6 advertisement has a link-local source, which the policy does not list.
  const std::optional<IpAddress> source =
      IsLinkLocal(advertisement.tuple.source) ? FindUnicastAddress(tenant, port, family) : advertisement.tuple.source;
  if (!source || !port.OwnsAddress(*source)) return {};
  std::vector<IpAddress> addresses = packet::ParseAddressAnnouncement(advertisement).addresses;
  // Every port with the pair ::/0 owns a link-local address, and those must not displace the other addresses' owners.
  std::ranges::stable_partition(addresses, std::not_fn(IsLinkLocal));
  std::set<PortId> receivers;
  std::vector<Bytes> packets;
  for (const IpAddress& address : addresses) {
    if (receivers.size() == kMaxReceiverCount) break;
    if (!port.OwnsAddress(address)) continue;
    for (const PortId id : tenant.ListOtherOwners(port.network, address, port.id)) {
      if (receivers.size() == kMaxReceiverCount || !receivers.insert(id).second) continue;
      if (const auto destination = FindUnicastAddress(tenant, *tenant.FindPort(id), family))
        packets.push_back(
            packet::PacketBuilder(*source, *destination).BuildIp(packet::kVrrpProtocol, advertisement.bytes));
    }
  }
  return packets;
}

// A guest can build such a packet itself, but with no other source than EncapsulateVrrp would accept.
std::optional<IpPacket> DecapsulateVrrp(const IpPacket& ip) {
  if (ip.tuple.protocol != packet::kVrrpProtocol || ip.is_icmp_error || ip.fragment != packet::FragmentKind::kNone)
    return std::nullopt;
  const std::optional<IpPacket> inner = packet::ParseIpPacket(ip.bytes.subspan(ip.payload_offset));
  if (!inner || !IsMulticastVrrp(*inner) || inner->tuple.source.family != ip.tuple.source.family) return std::nullopt;
  return inner->tuple.source == ip.tuple.source || IsLinkLocal(inner->tuple.source) ? inner : std::nullopt;
}

}  // namespace epochwall::ethernet
