#include "control/api/resources/subnets.h"

#include <fmt/format.h>

#include <algorithm>
#include <set>

#include "control/api/request/api_error.h"
#include "control/api/resources/assignment_updates.h"
#include "control/api/resources/external_networks.h"
#include "control/api/resources/link_settings.h"
#include "control/api/resources/rendering.h"
#include "control/api/resources/router_interfaces.h"
#include "control/api/resources/slaac.h"
#include "control/api/resources/subnet_pools.h"

namespace epochwall::api {
namespace {

constexpr size_t kMaxPoolCount = 64;
constexpr size_t kMaxNameserverCount = 16;
constexpr size_t kMaxHostRouteCount = 64;
// A port's create reads every subnet of its network.
constexpr size_t kMaxSubnetsPerNetwork = 256;

struct AddressRange {
  IpAddress first;
  IpAddress last;

  bool Contains(const IpAddress& address) const { return first <= address && address <= last; }
  std::string ToString() const { return fmt::format("{}-{}", first.ToString(), last.ToString()); }
};

AddressRange DecodePool(const proto::SubnetResource::Pool& pool) {
  return {IpAddress::Decode(pool.start()).value(), IpAddress::Decode(pool.end()).value()};
}

void AddPool(proto::SubnetResource& subnet, const AddressRange& range) {
  auto& pool = *subnet.add_allocation_pools();
  pool.set_start(range.first.Encode());
  pool.set_end(range.last.Encode());
}

// Point-to-point prefixes (RFC 3021, RFC 6164) reserve no address.
AddressRange GetHostRange(const IpPrefix& cidr) {
  if (GetBitCount(cidr.address.family) - cidr.length < 2) return {cidr.address, cidr.GetLastAddress()};
  const bool has_broadcast = cidr.address.family == IpFamily::kV4;
  return {OffsetAddress(cidr.address, 1), OffsetAddress(cidr.GetLastAddress(), has_broadcast ? -1 : 0)};
}

void CheckCidr(const View& view, const IpPrefix& cidr, uint64_t network) {
  for (const std::string_view reserved :
       {"0.0.0.0/32", "127.0.0.0/8", "224.0.0.0/4", "255.255.255.255/32", "::/127", "ff00::/8"}) {
    if (!DoOverlap(cidr, IpPrefix::Parse(reserved).value())) continue;
    ThrowInvalidInput("cidr", cidr.ToString(), fmt::format("overlaps the reserved range {}", reserved));
  }
  const std::vector<uint64_t> others = view.GetIndex().List(Index::kReference, network, Resource::kSubnet);
  if (others.size() >= kMaxSubnetsPerNetwork) {
    throw ApiError(409, "OverQuota", fmt::format("A network has at most {} subnets.", kMaxSubnetsPerNetwork));
  }
  for (const uint64_t number : others) {
    const Resource other = view.GetStore().GetResource(number);
    if (!DoOverlap(cidr, GetCidr(other))) continue;
    // Clients match Neutron's phrase to try the next prefix.
    ThrowInvalidInput("cidr", cidr.ToString(),
                      fmt::format("overlaps with another subnet of the network, {}", other.id()));
  }
}

void ReadPools(const json::array& pools, Resource& resource) {
  std::vector<AddressRange> ranges;
  for (const json::value& pool : pools) {
    FieldReader fields("allocation_pools", pool);
    const AddressRange range = {ReadAddress("allocation_pools.start", fields.TakeRequired("start")),
                                ReadAddress("allocation_pools.end", fields.TakeRequired("end"))};
    fields.Finish();
    if (range.first > range.last || !IsHostAddress(resource, range.first) || !IsHostAddress(resource, range.last)) {
      throw ApiError(400, range.first > range.last ? "InvalidAllocationPool" : "OutOfBoundsAllocationPool",
                     fmt::format("allocation_pools: {} is not a range of host addresses in {}.", range.ToString(),
                                 GetCidr(resource).ToString()));
    }
    ranges.push_back(range);
  }
  std::ranges::sort(ranges, {}, &AddressRange::first);
  resource.mutable_subnet()->clear_allocation_pools();
  for (size_t index = 0; index < ranges.size(); ++index) {
    if (index > 0 && ranges[index].first <= ranges[index - 1].last) {
      throw ApiError(
          409, "OverlappingAllocationPools",
          fmt::format("allocation_pools: {} overlaps {}.", ranges[index - 1].ToString(), ranges[index].ToString()));
    }
    AddPool(*resource.mutable_subnet(), ranges[index]);
  }
}

void AddDefaultPools(Resource& resource) {
  proto::SubnetResource& subnet = *resource.mutable_subnet();
  const AddressRange hosts = GetHostRange(GetCidr(resource));
  const auto gateway = IpAddress::Decode(subnet.gateway_ip());
  if (!gateway || !hosts.Contains(*gateway)) {
    AddPool(subnet, hosts);
    return;
  }
  if (hosts.first < *gateway) AddPool(subnet, {hosts.first, OffsetAddress(*gateway, -1)});
  if (*gateway < hosts.last) AddPool(subnet, {OffsetAddress(*gateway, 1), hosts.last});
}

void ReadGateway(const json::value& value, Resource& resource) {
  resource.mutable_subnet()->clear_gateway_ip();
  if (value.is_null()) return;
  const IpAddress gateway = ReadAddress("gateway_ip", value);
  const IpPrefix cidr = GetCidr(resource);
  const bool is_reserved =
      gateway.family == IpFamily::kV4 && cidr.Contains(gateway) && !IsHostAddress(resource, gateway);
  if (gateway.family != cidr.address.family || is_reserved) {
    ThrowInvalidValue("gateway_ip", value, fmt::format("is not valid on subnet {}", cidr.ToString()));
  }
  resource.mutable_subnet()->set_gateway_ip(gateway.Encode());
}

void ReadNameservers(const json::array& values, proto::SubnetResource& subnet) {
  subnet.clear_dns_nameservers();
  for (const json::value& value : values) {
    const std::string address = ReadAddress("dns_nameservers", value).Encode();
    if (std::ranges::count(subnet.dns_nameservers(), address) > 0)
      ThrowInvalidValue("dns_nameservers", value, "is repeated");
    subnet.add_dns_nameservers(address);
  }
}

void ReadHostRoutes(const json::array& values, Resource& resource) {
  const IpPrefix cidr = GetCidr(resource);
  std::set<std::pair<IpPrefix, IpAddress>> routes;
  resource.mutable_subnet()->clear_host_routes();
  for (const json::value& value : values) {
    FieldReader fields("host_routes", value);
    const IpPrefix destination = ReadPrefix("host_routes.destination", fields.TakeRequired("destination"));
    const IpAddress next_hop = ReadAddress("host_routes.nexthop", fields.TakeRequired("nexthop"));
    fields.Finish();
    if (destination.address.family != cidr.address.family || next_hop.family != cidr.address.family) {
      ThrowInvalidValue("host_routes", value, fmt::format("has another IP version than cidr {}", cidr.ToString()));
    }
    if (!routes.emplace(destination, next_hop).second) ThrowInvalidValue("host_routes", value, "is repeated");
    auto& route = *resource.mutable_subnet()->add_host_routes();
    route.set_destination(destination.Encode());
    route.set_next_hop(next_hop.Encode());
  }
}

void RefuseAllocatedGateway(const View& view, const proto::SubnetResource& external_subnet) {
  view.GetStore().Lock(kAddressPoolLock);
  const std::optional<IpAddress> gateway = IpAddress::Decode(external_subnet.gateway_ip());
  if (!gateway || view.GetIndex().FindAddressOwner(external_subnet.network().number(), *gateway) == 0) return;
  throw ApiError(409, "IpAddressAlreadyAllocated",
                 fmt::format("gateway_ip {} is a floating IP or a router's SNAT address.", gateway->ToString()));
}

void UpdateSubnet(Edit& edit, FieldReader& fields, Resource& resource) {
  proto::SubnetResource& subnet = *resource.mutable_subnet();
  if (const json::value* gateway = fields.Take("gateway_ip")) {
    const Resource previous = resource;
    ReadGateway(*gateway, resource);
    if (subnet.gateway_ip() != previous.subnet().gateway_ip()) {
      RefuseIfGatewayUsed(edit, previous);
      if (subnet.is_external()) RefuseAllocatedGateway(edit, subnet);
      ScheduleIfRouterHasGatewayIp(edit, resource);
    }
  }
  if (const json::array* pools = fields.TakeArray("allocation_pools", kMaxPoolCount)) ReadPools(*pools, resource);
  if (const auto enabled = fields.TakeBoolean("enable_dhcp")) subnet.set_enable_dhcp(*enabled);
  if (!subnet.enable_dhcp() && GetIpv6Mode(subnet) != proto::SubnetResource::UNSPECIFIED)
    ThrowInvalidInput("enable_dhcp", "false", "is not valid with ipv6_address_mode or ipv6_ra_mode");
  PublishSubnet(edit, subnet);
  if (const json::array* values = fields.TakeNullableArray("dns_nameservers", kMaxNameserverCount))
    ReadNameservers(*values, subnet);
  if (const json::array* values = fields.TakeNullableArray("host_routes", kMaxHostRouteCount))
    ReadHostRoutes(*values, resource);
  fields.TakeConstant("service_types", json::array());

  const auto gateway = IpAddress::Decode(subnet.gateway_ip());
  for (const auto& pool : subnet.allocation_pools()) {
    if (!gateway || !DecodePool(pool).Contains(*gateway)) continue;
    throw ApiError(409, "GatewayConflictWithAllocationPools",
                   fmt::format("gateway_ip {} conflicts with the allocation pool {}.", gateway->ToString(),
                               DecodePool(pool).ToString()));
  }
  edit.MarkModified(subnet.network().number());
}

int GetIpVersion(const IpPrefix& cidr) { return cidr.address.family == IpFamily::kV4 ? 4 : 6; }

void CreateSubnet(Edit& edit, FieldReader& fields, Resource& resource) {
  const Resource network = edit.GetReferenced(resource.project().number(), Resource::kNetwork,
                                              ReadText("network_id", fields.TakeRequired("network_id")), "network_id");
  fields.TakeConstant("segment_id", nullptr);
  const std::optional<IpPrefix> routed_prefix = AllocateRoutedPrefix(edit, fields, resource);
  const IpPrefix cidr = routed_prefix ? *routed_prefix : ReadPrefix("cidr", fields.TakeRequired("cidr"));
  if (const auto version = fields.TakeInteger("ip_version", 4, 6); version && *version != GetIpVersion(cidr)) {
    ThrowInvalidInput("ip_version", std::to_string(*version), fmt::format("does not match cidr {}", cidr.ToString()));
  }
  CheckCidr(edit, cidr, network.number());
  if (network.network().is_external()) {
    edit.RequireOperator("add a subnet to an external network");
    CheckPublicPrefix(edit, network.number(), cidr);
    if (GetIpVersion(cidr) == 4) ScheduleRoutersWithoutAddress(edit, network.number());
  }

  proto::SubnetResource& subnet = *resource.mutable_subnet();
  *subnet.mutable_network() = MakeReference(network);
  subnet.set_cidr(cidr.Encode());
  subnet.set_is_external(network.network().is_external());
  subnet.set_enable_dhcp(true);
  // Neutron's default for IPv6 is the subnet-router anycast address.
  subnet.set_gateway_ip((GetIpVersion(cidr) == 4 ? GetHostRange(cidr).first : cidr.address).Encode());
  ReadIpv6Modes(edit, fields, resource);
  UpdateSubnet(edit, fields, resource);
  if (subnet.allocation_pools().empty()) AddDefaultPools(resource);
  AddSlaacAddressesToPorts(edit, resource);
}

void PrepareSubnetDelete(Edit& edit, const Resource& resource) {
  RemoveSlaacAddressesFromPorts(edit, resource);
  for (const ResourceKind kind : {Resource::kPort, Resource::kFloatingIp, Resource::kRouter})
    RefuseIfUsed(edit, resource, edit.GetIndex().FindFirst(Index::kReference, resource.number(), kind));
  ReleaseSubnetPrefix(edit, resource);
  edit.MarkModified(resource.subnet().network().number());
}

void RenderGuestSettings(const proto::SubnetResource& subnet, FieldWriter& fields) {
  json::array nameservers, routes;
  for (const std::string& address : subnet.dns_nameservers()) {
    nameservers.emplace_back(IpAddress::Decode(address).value().ToString());
  }
  for (const auto& route : subnet.host_routes()) {
    routes.push_back(json::object{{"destination", IpPrefix::Decode(route.destination()).value().ToString()},
                                  {"nexthop", IpAddress::Decode(route.next_hop()).value().ToString()}});
  }
  fields.Set("dns_nameservers", std::move(nameservers));
  fields.Set("host_routes", std::move(routes));
}

void RenderSubnet(const Resource& resource, FieldWriter& fields) {
  const proto::SubnetResource& subnet = resource.subnet();
  const IpPrefix cidr = GetCidr(resource);
  const auto gateway = IpAddress::Decode(subnet.gateway_ip());
  json::array pools;
  for (const auto& pool : subnet.allocation_pools()) {
    const AddressRange range = DecodePool(pool);
    pools.push_back(json::object{{"start", range.first.ToString()}, {"end", range.last.ToString()}});
  }
  fields.Set("network_id", subnet.network().id());
  fields.Set("ip_version", GetIpVersion(cidr));
  fields.Set("cidr", cidr.ToString());
  fields.SetTextOrNull("gateway_ip", gateway ? gateway->ToString() : "");
  fields.Set("allocation_pools", std::move(pools));
  fields.Set("enable_dhcp", subnet.enable_dhcp());
  RenderGuestSettings(subnet, fields);
  fields.Set("service_types", json::array());
  fields.Set("shared", false);
  fields.Set("router:external", subnet.is_external());
  RenderIpv6Modes(subnet, fields);
  fields.SetTextOrNull("subnetpool_id", subnet.pool().id());
}

}  // namespace

void ReleaseSubnetPrefix(Edit& edit, const Resource& subnet) {
  if (subnet.subnet().is_external()) edit.GetStore().Lock(kClusterLock);
  ReleaseRoutedPrefix(edit, subnet);
}

IpPrefix GetCidr(const Resource& subnet) { return IpPrefix::Decode(subnet.subnet().cidr()).value_or(IpPrefix()); }

bool DoOverlap(const IpPrefix& left, const IpPrefix& right) {
  return left.address.family == right.address.family && (left.Contains(right.address) || right.Contains(left.address));
}

bool IsHostAddress(const Resource& subnet, const IpAddress& address) {
  return GetHostRange(GetCidr(subnet)).Contains(address);
}

// In a large subnet the lowest free address has often just been released. Every host of the tenant must learn at once
// of a port that takes such an address (control/relay/port_edit_deferrer.h), so the search moves on with the port's
// number.
std::optional<IpAddress> FindFreeAddress(const View& view, const Resource& subnet, uint64_t port_number) {
  constexpr uint64_t kSequentialAddressCount = 1024;
  const uint64_t network = subnet.subnet().network().number();
  for (const auto& pool : subnet.subnet().allocation_pools()) {
    const AddressRange range = DecodePool(pool);
    const std::optional<IpAddress> lowest = view.GetIndex().FindFreeAddress(network, range.first, range.last);
    if (!lowest) continue;
    if (lowest->ToInteger() - range.first.ToInteger() < kSequentialAddressCount) return lowest;
    const absl::uint128 offset = port_number % (range.last.ToInteger() - range.first.ToInteger());
    const IpAddress start = IpAddress::FromInteger(range.first.family, range.first.ToInteger() + offset);
    return view.GetIndex().FindFreeAddress(network, start, range.last).value_or(*lowest);
  }
  return std::nullopt;
}

constinit const ResourceType kSubnetType = {
    .names = GetNames(Resource::kSubnet),
    .parent_field = "network_id",
    .parent_kind = Resource::kNetwork,
    .create = CreateSubnet,
    .update = UpdateSubnet,
    .prepare_delete = PrepareSubnetDelete,
    .render = RenderSubnet,
};

}  // namespace epochwall::api
