#include "switch/ethernet/link.h"

namespace epochwall::ethernet {
namespace {

using policy::Port;

bool HasMacAddress(const Port& port, MacAddress address) {
  if (address == port.mac_address) return address != MacAddress{};
  return port.link &&
         std::ranges::count(port.link->address_pairs, address, &policy::PortLink::AddressPair::mac_address) > 0;
}

// `port` has a `link`.
bool HasFixedIp(const Port& port, const IpAddress& address) {
  return std::ranges::count(std::span(port.addresses).first(port.link->fixed_ip_count), address, &IpPrefix::address) >
         0;
}

// RFC 5798, section 7.3. Only the master receives at it, so its pair with a fixed IP merely permits sending.
bool IsVrrpMacAddress(MacAddress address) {
  const uint64_t prefix = static_cast<uint64_t>(address) >> 8;
  return prefix == 0x00'005e'0001 || prefix == 0x00'005e'0002;
}

// VRRP routers may share a virtual MAC address. It then belongs to the active owner of their virtual IP. Each also
// pairs it with its own fixed IP, from which it advertises.
const Port* FindMacAddressOwner(const Link& link, MacAddress address) {
  const Port* const port = link.tenant.link_table().FindPortByMacAddress(link.port.network, address);
  if (port == nullptr) return nullptr;
  for (const policy::PortLink::AddressPair& pair : port->link->address_pairs) {
    if (pair.mac_address != address || pair.prefix.length != GetBitCount(pair.prefix.address.family)) continue;
    if (HasFixedIp(*port, pair.prefix.address)) continue;
    const Port* const owner = link.tenant.FindPortByAddress(port->network, pair.prefix.address);
    if (owner != nullptr && HasMacAddress(*owner, address)) return owner;
  }
  return port;
}

// The interface from which a routed packet to `address` comes. An appliance gets those to a routed prefix at its fixed
// IP. Every delivery calls this, so it must not search the extra routes.
const policy::Router::Interface* FindDeliveryInterface(const Link& link, const IpAddress& address) {
  const policy::RouteTable& routes = link.tenant.route_table();
  if (const auto* const interface = routes.FindAttachedInterface(link.port.network, address)) return interface;
  const auto* const first = std::ranges::find(link.port.addresses, address.family,
                                              [](const IpPrefix& prefix) { return prefix.address.family; });
  return first != link.port.addresses.end() ? routes.FindAttachedInterface(link.port.network, first->address) : nullptr;
}

MacAddress GetInterfaceMacAddress(const policy::Router::Interface& interface) {
  return DecodeMacAddress(interface.mac_address).value_or(kSwitchMacAddress);
}

}  // namespace

MacAddress GetMacAddress(const Port& port, const IpAddress& address) {
  if (port.link) {
    for (const policy::PortLink::AddressPair& pair : port.link->address_pairs) {
      if (pair.prefix.Contains(address) && pair.prefix.length == policy::GetMatchLength(port, address) &&
          !(IsVrrpMacAddress(pair.mac_address) && HasFixedIp(port, address)))
        return pair.mac_address;
    }
  }
  return port.mac_address != MacAddress{} ? port.mac_address : kSwitchMacAddress;
}

IpAddress GetDhcpServerAddress(const policy::Subnet& subnet) { return subnet.gateway.value_or(subnet.prefix.address); }

bool Link::OwnsMacAddress(MacAddress address) const { return HasMacAddress(port, address); }

std::optional<Neighbor> Link::FindNeighbor(const IpAddress& address) const {
  if (address == kSwitchLinkLocalAddress) return Neighbor{kSwitchMacAddress, true};
  if (IsLinkLocal(address)) return std::nullopt;
  if (const auto* const interface = tenant.route_table().FindAttachedInterface(port.network, address);
      interface != nullptr && interface->address == address)
    return Neighbor{GetInterfaceMacAddress(*interface), true};
  const auto is_gateway = [&](const FixedIp& each) { return GetDhcpServerAddress(*each.subnet) == address; };
  const bool is_router = std::ranges::any_of(ListFixedIps(address.family), is_gateway);
  const Port* const owner = tenant.FindPortByAddress(port.network, address);
  if (owner != nullptr && owner->id != port.id) return Neighbor{GetMacAddress(*owner, address), is_router};
  // A guest whose address pair covers its gateway still needs a next hop.
  const bool is_own_address = owner != nullptr && policy::GetMatchLength(port, address) == GetBitCount(address.family);
  return is_router && !is_own_address ? std::optional(Neighbor{kSwitchMacAddress, true}) : std::nullopt;
}

PortId Link::SelectPort(MacAddress mac_address, const IpAddress& destination) const {
  const Port* const selected = FindMacAddressOwner(*this, mac_address);
  if (!policy::CanReceive(selected, destination)) return {};
  // A guest's cache may still name the former owner of a claimed address. The active owner itself may pass a packet on
  // to another, as a load balancer does.
  if (tenant.FindLatestClaim(port.network, destination).epoch != 0 && tenant.HasLongestPrefix(*selected, destination) &&
      tenant.FindPortByAddress(port.network, destination)->id != port.id) {
    return {};
  }
  return selected->id;
}

EthernetHeader Link::MakeDeliveryHeader(const Port* sender, const IpAddress& source,
                                        const IpAddress& destination) const {
  MacAddress source_mac_address = kSwitchMacAddress;
  if (sender != nullptr && sender->network == port.network) {
    source_mac_address = GetMacAddress(*sender, source);
  } else if (const auto* const interface = FindDeliveryInterface(*this, destination)) {
    source_mac_address = GetInterfaceMacAddress(*interface);
  }
  return {IsGroupAddress(destination) ? GetGroupMacAddress(destination) : GetMacAddress(port, destination),
          source_mac_address, packet::GetEtherType(destination.family)};
}

std::vector<FixedIp> Link::ListFixedIps(IpFamily family) const {
  std::vector<FixedIp> fixed_ips;
  for (const IpPrefix& prefix : std::span(port.addresses).first(port.link ? port.link->fixed_ip_count : 0)) {
    if (prefix.address.family != family) continue;
    if (const policy::Subnet* const subnet = tenant.link_table().FindSubnet(port.network, prefix.address))
      fixed_ips.push_back({prefix.address, subnet});
  }
  return fixed_ips;
}

std::vector<IpPrefix> Link::ListOtherSubnets(IpFamily family) const {
  const std::vector<FixedIp> fixed_ips = ListFixedIps(family);
  std::vector<IpPrefix> prefixes;
  tenant.link_table().VisitSubnets(port.network, [&](const policy::Subnet& subnet) {
    if (subnet.prefix.address.family == family && std::ranges::count(fixed_ips, &subnet, &FixedIp::subnet) == 0)
      prefixes.push_back(subnet.prefix);
  });
  return prefixes;
}

}  // namespace epochwall::ethernet
