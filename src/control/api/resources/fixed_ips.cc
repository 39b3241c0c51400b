#include "control/api/resources/fixed_ips.h"

#include <fmt/format.h>

#include <algorithm>

#include "control/api/request/api_error.h"
#include "control/api/resources/router_interfaces.h"
#include "control/api/resources/slaac.h"
#include "control/api/resources/subnets.h"

namespace epochwall::api {
namespace {

struct FixedIpRequest {
  Resource subnet;
  std::optional<IpAddress> address;
};

std::vector<uint64_t> ListSubnets(const View& view, const Resource& port) {
  return view.GetIndex().List(Index::kReference, port.port().network().number(), Resource::kSubnet);
}

void AddFixedIp(Resource& port, const Resource& subnet, const IpAddress& address) {
  auto& fixed_ip = *port.mutable_port()->add_fixed_ips();
  *fixed_ip.mutable_subnet() = MakeReference(subnet);
  fixed_ip.set_address(address.Encode());
}

bool HasFixedIp(const Resource& port, const IpAddress& address) {
  const auto& fixed_ips = port.port().fixed_ips();
  return std::ranges::find(fixed_ips, address.Encode(), &proto::PortResource::FixedIp::address) != fixed_ips.end();
}

[[noreturn]] void ThrowExhausted(const Resource& port) {
  throw ApiError(409, "IpAddressGenerationFailure",
                 fmt::format("No more IP addresses available on network {}.", port.port().network().id()));
}

// As in Neutron, only a router may have an IPv6 gateway_ip that is the subnet-router anycast address.
bool MayHaveAddress(const Resource& port, const Resource& subnet, const IpAddress& address) {
  return IsHostAddress(subnet, address) ||
         (port.port().device_owner() == kInterfaceOwner && GetCidr(subnet).address == address &&
          subnet.subnet().gateway_ip() == address.Encode());
}

Resource FindSubnetOfAddress(const View& view, const Resource& port, const IpAddress& address) {
  for (const uint64_t number : ListSubnets(view, port)) {
    if (Resource subnet = view.GetStore().GetResource(number); MayHaveAddress(port, subnet, address)) return subnet;
  }
  throw ApiError(400, "InvalidIpForNetwork",
                 fmt::format("fixed_ips: ip_address {} is not a host address in any subnet of network {}.",
                             address.ToString(), port.port().network().id()));
}

FixedIpRequest ReadRequest(const View& view, const json::value& value, const Resource& port) {
  FieldReader fields("fixed_ips", value);
  const auto subnet_id = fields.TakeText("subnet_id");
  if (subnet_id == "") ThrowInvalidInput("fixed_ips.subnet_id", "", "is not a valid UUID");
  std::optional<IpAddress> address;
  if (const json::value* text = fields.Take("ip_address")) address = ReadAddress("fixed_ips.ip_address", *text);
  fields.Finish();
  if (!subnet_id && !address) ThrowInvalidValue("fixed_ips", value, "has neither subnet_id nor ip_address");
  if (!subnet_id) return {FindSubnetOfAddress(view, port, *address), address};

  Resource subnet = view.GetReferenced(port.project().number(), Resource::kSubnet, *subnet_id, "fixed_ips.subnet_id");
  if (subnet.subnet().network().number() != port.port().network().number()) {
    ThrowInvalidInput("fixed_ips.subnet_id", *subnet_id, "is not on the port's network");
  }
  if (address && !MayHaveAddress(port, subnet, *address)) {
    throw ApiError(400, "InvalidIpForSubnet",
                   fmt::format("fixed_ips: ip_address {} is not a host address in subnet {}.", address->ToString(),
                               GetCidr(subnet).ToString()));
  }
  return {std::move(subnet), address};
}

// In a subnet that uses SLAAC, a request may name the port's derived or current address, or the gateway's.
bool IsExplicitSlaacRequest(const FixedIpRequest& request, const Resource& old_port) {
  if (!request.address) return false;
  if (*request.address == GetSlaacAddress(request.subnet, old_port.port()) || HasFixedIp(old_port, *request.address) ||
      request.address->Encode() == request.subnet.subnet().gateway_ip()) {
    return true;
  }
  ThrowInvalidInput(
      "fixed_ips.ip_address", request.address->ToString(),
      fmt::format("cannot be assigned, because subnet {} derives addresses from mac_address", request.subnet.id()));
}

// As in Neutron, a request that names only a subnet keeps an address that the port already has there.
std::optional<IpAddress> FindAddressToKeep(const Resource& old_port, const Resource& subnet, const Resource& port) {
  for (const auto& fixed_ip : old_port.port().fixed_ips()) {
    const IpAddress address = IpAddress::Decode(fixed_ip.address()).value();
    if (fixed_ip.subnet().number() == subnet.number() && !HasFixedIp(port, address)) return address;
  }
  return std::nullopt;
}

// The guest derives such an address itself, so a list that omits its subnet does not remove it, as in Neutron.
void KeepSlaacAddresses(const View& view, const Resource& old_port, Resource& port) {
  if (old_port.port().has_router()) return;
  for (const auto& fixed_ip : old_port.port().fixed_ips()) {
    const Resource subnet = view.GetStore().GetResource(fixed_ip.subnet().number());
    if (UsesSlaac(subnet.subnet()) && fixed_ip.address() != subnet.subnet().gateway_ip())
      AddSlaacAddress(view, subnet, port);
  }
}

}  // namespace

void ClaimFixedIp(const View& view, const Resource& subnet, const IpAddress& address, Resource& port) {
  if (HasFixedIp(port, address)) ThrowInvalidInput("fixed_ips.ip_address", address.ToString(), "is repeated");
  const uint64_t owner = view.GetIndex().FindAddressOwner(port.port().network().number(), address);
  if (owner != 0 && owner != port.number()) {
    throw ApiError(
        409, "IpAddressAlreadyAllocated",
        fmt::format("fixed_ips: ip_address {} is already allocated in subnet {}.", address.ToString(), subnet.id()));
  }
  AddFixedIp(port, subnet, address);
}

void AssignDefaultFixedIps(Edit& edit, Resource& port) {
  std::vector<Resource> subnets;
  for (const uint64_t number : ListSubnets(edit, port)) subnets.push_back(edit.GetStore().GetResource(number));
  for (const IpFamily family : {IpFamily::kV4, IpFamily::kV6}) {
    bool is_exhausted = false;
    for (const Resource& subnet : subnets) {
      if (GetCidr(subnet).address.family != family || UsesSlaac(subnet.subnet())) continue;
      const auto address = FindFreeAddress(edit, subnet, port.number());
      is_exhausted = !address;
      if (is_exhausted) continue;
      AddFixedIp(port, subnet, *address);
      break;
    }
    if (is_exhausted) ThrowExhausted(port);
  }
}

void AddSlaacAddresses(const View& view, Resource& port) {
  for (const uint64_t number : ListSubnets(view, port)) {
    if (const Resource subnet = view.GetStore().GetResource(number); UsesSlaac(subnet.subnet()))
      AddSlaacAddress(view, subnet, port);
  }
}

void AssignFixedIps(Edit& edit, const json::array& requests, Resource& port) {
  const Resource old_port = port;
  port.mutable_port()->clear_fixed_ips();
  std::vector<Resource> subnets_to_allocate;
  for (const json::value& value : requests) {
    FixedIpRequest request = ReadRequest(edit, value, port);
    if (UsesSlaac(request.subnet.subnet()) && !IsExplicitSlaacRequest(request, old_port)) {
      AddSlaacAddress(edit, request.subnet, port);
    } else if (request.address) {
      ClaimFixedIp(edit, request.subnet, *request.address, port);
    } else {
      subnets_to_allocate.push_back(std::move(request.subnet));
    }
  }
  for (const Resource& subnet : subnets_to_allocate) {
    std::optional<IpAddress> address = FindAddressToKeep(old_port, subnet, port);
    if (!address) {
      if (!port.port().fixed_ips().empty()) edit.Put(port);  // Marks the addresses chosen so far as used.
      address = FindFreeAddress(edit, subnet, port.number());
    }
    if (!address) ThrowExhausted(port);
    AddFixedIp(port, subnet, *address);
  }
  KeepSlaacAddresses(edit, old_port, port);
}

}  // namespace epochwall::api
