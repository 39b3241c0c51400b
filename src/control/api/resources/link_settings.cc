#include "control/api/resources/link_settings.h"

#include "common/mac_address.h"
#include "control/api/resources/slaac.h"
#include "control/api/store/cluster_version_row.h"
#include "control/api/store/resource_ids.h"

namespace epochwall::api {
namespace {

bool IsUpgradeFinished(const View& view) { return ReadClusterVersion(view.GetStore()) >= policy::kClusterVersion4; }

std::string CompileMacAddress(const std::string& text) { return EncodeMacAddress(ParseMacAddress(text).value()); }

proto::Subnet::AddressMode GetAddressMode(const proto::SubnetResource& subnet) {
  if (!subnet.enable_dhcp()) return proto::Subnet::STATIC;
  if (!UsesSlaac(subnet)) return proto::Subnet::DHCP;
  return GetIpv6Mode(subnet) == proto::SubnetResource::SLAAC ? proto::Subnet::SLAAC : proto::Subnet::SLAAC_WITH_DHCP;
}

}  // namespace

void PublishSubnet(const View& view, proto::SubnetResource& subnet) {
  if (IsUpgradeFinished(view)) subnet.set_is_in_policy(true);
}

void PublishPortLink(Edit& edit, proto::PortResource& port) {
  if (port.has_link_in_policy() || !IsUpgradeFinished(edit)) return;
  port.set_has_link_in_policy(true);
  for (const uint64_t number : edit.GetIndex().List(Index::kReference, port.network().number(), Resource::kSubnet)) {
    Resource subnet = edit.GetStore().GetResource(number);
    if (subnet.subnet().is_in_policy()) continue;
    subnet.mutable_subnet()->set_is_in_policy(true);
    edit.Put(subnet);
  }
}

proto::Subnet CompileSubnet(const Resource& resource) {
  const proto::SubnetResource& source = resource.subnet();
  proto::Subnet subnet;
  if (!source.is_in_policy()) return subnet;
  subnet.set_number(resource.number());
  subnet.set_network(source.network().number());
  subnet.set_prefix(source.cidr());
  subnet.set_gateway(source.gateway_ip());
  subnet.set_address_mode(GetAddressMode(source));
  *subnet.mutable_name_servers() = source.dns_nameservers();
  for (const auto& host_route : source.host_routes()) {
    proto::Router::Route& route = *subnet.add_routes();
    route.set_destination(host_route.destination());
    route.set_next_hop(host_route.next_hop());
  }
  return subnet;
}

void CompilePortLink(const Resource& resource, proto::Port& port) {
  const proto::PortResource& source = resource.port();
  if (!source.has_link_in_policy()) return;
  port.set_mac_address(CompileMacAddress(source.mac_address()));
  if (!source.udp_address().empty() && source.allowed_address_pairs().empty()) return;
  proto::PortLink& link = *port.mutable_link();
  link.set_device_name(GetTapDeviceName(resource.id()));
  link.set_fixed_ip_count(source.fixed_ips_size());
  for (int index = 0; index < source.address_pair_macs_size(); ++index) {
    if (source.address_pair_macs(index).empty()) continue;
    proto::PortLink::AddressPair& pair = *link.add_address_pairs();
    pair.set_prefix(IpPrefix::Parse(source.allowed_address_pairs(index)).value().Encode());
    pair.set_mac_address(CompileMacAddress(source.address_pair_macs(index)));
  }
  for (const auto& option : source.extra_dhcp_opts()) *link.add_dhcp_options() = option.policy();
}

}  // namespace epochwall::api
