#include "cli/client/neutron_snat_addresses.h"

#include "cli/client/neutron_comparison.h"
#include "control/api/resources/snat_addresses.h"

namespace epochwall::client {
namespace {

IpAddress ReadAddress(const json::value& item, std::string_view field) {
  return IpAddress::Parse(GetText(item, field)).value();
}

void InsertAddresses(const json::value& fixed_ips, std::set<IpAddress>& addresses) {
  if (!fixed_ips.is_array()) return;
  for (const json::value& fixed_ip : fixed_ips.get_array()) addresses.insert(ReadAddress(fixed_ip, "ip_address"));
}

}  // namespace

bool IsRouterInterface(const json::value& port) {
  const std::string owner = GetText(port, "device_owner");
  return owner.starts_with("network:router_interface") || owner == "network:ha_router_replicated_interface";
}

size_t SnatAddressChooser::CountFixedIps(const std::string& router_id) {
  if (!fixed_ip_counts_.empty()) return fixed_ip_counts_[router_id];
  std::map<std::string, size_t> subnet_counts;
  std::vector<std::pair<std::string, std::string>> interfaces;  // The IDs of a router and a subnet.
  for (const json::value& port : source_.read("ports", "ports")) {
    for (const json::value& fixed_ip : port.at("fixed_ips").as_array()) {
      if (IsRouterInterface(port)) interfaces.emplace_back(GetText(port, "device_id"), GetText(fixed_ip, "subnet_id"));
      if (!GetText(port, "device_owner").starts_with("network:") &&
          ReadAddress(fixed_ip, "ip_address").family == IpFamily::kV4)
        ++subnet_counts[GetText(fixed_ip, "subnet_id")];
    }
  }
  for (const auto& [id, subnet_id] : interfaces) fixed_ip_counts_[id] += subnet_counts[subnet_id];
  return fixed_ip_counts_[router_id];
}

std::set<IpAddress>& SnatAddressChooser::GetUsedAddresses(const std::string& network_id) {
  const auto [entry, is_new] = used_addresses_.try_emplace(network_id);
  std::set<IpAddress>& addresses = entry->second;
  if (!is_new) return addresses;
  // Neutron has a port for each gateway and floating IP.
  for (const json::value& port : source_.list_network_ports(network_id))
    InsertAddresses(port.at("fixed_ips"), addresses);
  for (const json::value& router : destination_.read("routers", "routers")) {
    InsertAddresses(GetField(GetField(router, "external_gateway_info"), "external_fixed_ips"), addresses);
    InsertAddresses(GetField(router, "additional_snat_addresses"), addresses);
  }
  for (const json::value& floating_ip : destination_.read("floatingips", "floatingips"))
    addresses.insert(ReadAddress(floating_ip, "floating_ip_address"));
  return addresses;
}

bool SnatAddressChooser::TryComplete(const json::value& router, json::array& external_fixed_ips) {
  const size_t required_count =
      (CountFixedIps(GetText(router, "id")) + api::kSnatBlocksPerAddress - 1) / api::kSnatBlocksPerAddress;
  // An import of every project gives each its own addresses before any router takes more.
  if (!source_.list_network_ports || external_fixed_ips.size() >= required_count) return true;
  const size_t count = std::min(required_count, api::kMaxRequestedAddressCount);
  const std::string network_id = GetText(router.at("external_gateway_info"), "network_id");
  std::set<IpAddress>& used_addresses = GetUsedAddresses(network_id);
  for (const json::value& subnet : destination_.read("subnets", "subnets")) {
    if (GetText(subnet, "network_id") != network_id || GetText(subnet, "ip_version") != "4") continue;
    for (const json::value& pool : subnet.at("allocation_pools").as_array()) {
      const IpAddress last = ReadAddress(pool, "end");
      for (IpAddress address = ReadAddress(pool, "start"); address <= last && external_fixed_ips.size() < count;
           ++address.low) {
        if (used_addresses.insert(address).second)
          external_fixed_ips.push_back(json::object{{"ip_address", address.ToString()}});
      }
    }
  }
  return external_fixed_ips.size() >= required_count;
}

}  // namespace epochwall::client
