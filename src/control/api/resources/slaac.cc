#include "control/api/resources/slaac.h"

#include <fmt/format.h>

#include "common/mac_address.h"
#include "control/api/request/api_error.h"
#include "control/api/resources/address_claims.h"
#include "control/api/resources/fixed_ips.h"
#include "control/api/resources/subnets.h"
#include "control/api/store/cluster_version_row.h"

namespace epochwall::api {
namespace {

using Ipv6Mode = proto::SubnetResource::Ipv6Mode;

// Indexed by Ipv6Mode.
constexpr std::array<std::string_view, 4> kModeNames = {"", "dhcpv6-stateful", "dhcpv6-stateless", "slaac"};
constexpr int kSlaacPrefixLength = 64;

Ipv6Mode ReadMode(const View& view, FieldReader& fields, std::string_view field, const IpPrefix& cidr) {
  const json::value* const value = fields.TakeUnlessNull(field);
  if (value == nullptr) return proto::SubnetResource::UNSPECIFIED;
  const auto* const name = std::find(kModeNames.begin() + 1, kModeNames.end(), ReadText(field, *value));
  if (name == kModeNames.end()) ThrowInvalidValue(field, *value, "is not dhcpv6-stateful, dhcpv6-stateless or slaac");
  if (cidr.address.family != IpFamily::kV6) ThrowInvalidValue(field, *value, "is not valid when ip_version is 4");
  RequireFinishedUpgrade(view, field);
  return static_cast<Ipv6Mode>(name - kModeNames.begin());
}

void RemoveFixedIps(const Resource& subnet, proto::PortResource& port) {
  auto& fixed_ips = *port.mutable_fixed_ips();
  const auto is_in_subnet = [&](const auto& fixed_ip) { return fixed_ip.subnet().number() == subnet.number(); };
  fixed_ips.erase(std::remove_if(fixed_ips.begin(), fixed_ips.end(), is_in_subnet), fixed_ips.end());
}

// Router interfaces keep the addresses that they were given. `update` returns whether it has changed the port.
void UpdateGuestPorts(Edit& edit, const Resource& subnet, uint64_t referenced,
                      absl::FunctionRef<bool(Resource&)> update) {
  if (!UsesSlaac(subnet.subnet())) return;
  const std::vector<uint64_t> numbers = edit.GetIndex().List(Index::kReference, referenced, Resource::kPort);
  edit.CountResources(numbers.size());
  for (const uint64_t number : numbers) {
    Resource port = edit.GetStore().GetResource(number);
    if (!port.port().has_router() && update(port)) edit.Put(port);
  }
}

}  // namespace

Ipv6Mode GetIpv6Mode(const proto::SubnetResource& subnet) {
  return std::max(subnet.ipv6_address_mode(), subnet.ipv6_ra_mode());  // They are equal if both are set.
}

bool UsesSlaac(const proto::SubnetResource& subnet) { return GetIpv6Mode(subnet) > proto::SubnetResource::STATEFUL; }

IpAddress GetSlaacAddress(const Resource& subnet, const proto::PortResource& port) {
  return MakeEui64Address(GetCidr(subnet).address, ParseMacAddress(port.mac_address()).value());
}

void ReadIpv6Modes(const View& view, FieldReader& fields, Resource& subnet) {
  const IpPrefix cidr = GetCidr(subnet);
  const Ipv6Mode address_mode = ReadMode(view, fields, "ipv6_address_mode", cidr);
  const Ipv6Mode ra_mode = ReadMode(view, fields, "ipv6_ra_mode", cidr);
  if (address_mode != ra_mode && std::min(address_mode, ra_mode) != proto::SubnetResource::UNSPECIFIED)
    ThrowInvalidInput("ipv6_ra_mode", kModeNames[ra_mode], "differs from ipv6_address_mode");
  subnet.mutable_subnet()->set_ipv6_address_mode(address_mode);
  subnet.mutable_subnet()->set_ipv6_ra_mode(ra_mode);
  if (UsesSlaac(subnet.subnet()) && cidr.length != kSlaacPrefixLength)
    ThrowInvalidInput("cidr", cidr.ToString(), "is not a /64, which slaac and dhcpv6-stateless need");
}

void RenderIpv6Modes(const proto::SubnetResource& subnet, FieldWriter& fields) {
  fields.SetTextOrNull("ipv6_address_mode", std::string(kModeNames.at(subnet.ipv6_address_mode())));
  fields.SetTextOrNull("ipv6_ra_mode", std::string(kModeNames.at(subnet.ipv6_ra_mode())));
}

bool AddSlaacAddress(const View& view, const Resource& subnet, Resource& port) {
  const auto is_in_subnet = [&](const auto& fixed_ip) { return fixed_ip.subnet().number() == subnet.number(); };
  if (std::ranges::any_of(port.port().fixed_ips(), is_in_subnet)) return false;
  if (std::cmp_greater_equal(port.port().fixed_ips_size(), kMaxFixedIpCount)) {
    throw ApiError(409, "OverQuota",
                   fmt::format("Port {} would have more than {} fixed IPs.", port.id(), kMaxFixedIpCount));
  }
  ClaimFixedIp(view, subnet, GetSlaacAddress(subnet, port.port()), port);
  return true;
}

void RenewSlaacAddresses(const View& view, Resource& port) {
  if (port.port().has_router()) return;
  const auto fixed_ips = port.port().fixed_ips();
  for (const auto& fixed_ip : fixed_ips) {
    const Resource subnet = view.GetStore().GetResource(fixed_ip.subnet().number());
    if (!UsesSlaac(subnet.subnet()) || fixed_ip.address() == subnet.subnet().gateway_ip()) continue;
    RemoveFixedIps(subnet, *port.mutable_port());
    AddSlaacAddress(view, subnet, port);
  }
}

void AddSlaacAddressesToPorts(Edit& edit, const Resource& subnet) {
  UpdateGuestPorts(edit, subnet, subnet.subnet().network().number(),
                   [&](Resource& port) { return AddSlaacAddress(edit, subnet, port); });
}

void RemoveSlaacAddressesFromPorts(Edit& edit, const Resource& subnet) {
  UpdateGuestPorts(edit, subnet, subnet.number(), [&](Resource& port) {
    RemoveFixedIps(subnet, *port.mutable_port());
    RemoveOrphanedClaims(*port.mutable_port());
    return true;
  });
}

}  // namespace epochwall::api
