#include "plan.h"

#include <boost/json.hpp>
#include <map>
#include <span>

#include "common/files.h"

namespace epochwall::load {
namespace {

namespace json = boost::json;

std::vector<std::pair<Vm, Vm>> ListPairs(std::span<const Host> hosts, size_t shard_count) {
  std::vector<std::pair<Vm, Vm>> pairs;
  for (size_t server_index = 0; server_index < hosts[1].vms.size(); server_index += shard_count) {
    for (size_t client_index = 0; client_index < hosts[0].vms.size(); client_index += shard_count) {
      for (const Host& peer : hosts.subspan(1)) {
        for (size_t shard = 0; shard < shard_count; ++shard) {
          pairs.emplace_back(hosts[0].vms.at(client_index + shard), peer.vms.at(server_index + shard));
        }
      }
    }
  }
  return pairs;
}

uint32_t ParseAddress(const json::value& text) { return IpAddress::Parse(text.as_string()).value().low; }

Peers ParsePeers(const json::value& description) {
  const std::map<std::string, Peers::Format, std::less<>> formats{
      {"epochwall", Peers::Format::kEpochwall}, {"null", Peers::Format::kNull}, {"geneve", Peers::Format::kGeneve}};
  const auto get_text = [&](std::string_view name) { return std::string(description.at(name).as_string()); };
  Peers peers{formats.at(get_text("format")), Endpoint::ParseField("switch_address", get_text("switch_address")),
              description.at("port").to_number<uint16_t>()};
  if (peers.format != Peers::Format::kEpochwall) return peers;
  peers.cluster_id = get_text("cluster_id");
  peers.keys = packet::ParseTunnelKeys(epochwall::ReadFile(get_text("key_file")), get_text("key_file"));
  peers.protection = packet::ParseTunnelProtection("protection", get_text("protection"));
  peers.tenant = TenantId{description.at("tenant").to_number<uint64_t>()};
  peers.stamp = description.at("stamp").to_number<Epoch>();
  return peers;
}

}  // namespace

Plan Plan::ReadFile(const std::string& path) {
  const json::value root = json::parse(epochwall::ReadFile(path));
  Plan plan;
  for (const json::value& address : root.at("shard_addresses").as_array()) {
    plan.shard_addresses.push_back(Endpoint::ParseField("shard_addresses", address.as_string()));
  }
  for (const json::value& description : root.at("hosts").as_array()) {
    Host host;
    if (const json::value* interface = description.as_object().if_contains("interface")) {
      host.interface = interface->as_string();
    } else if (const json::value* vm_link = description.as_object().if_contains("vm_link")) {
      host.vm_link = Endpoint::ParseField("vm_link", vm_link->as_string());
    }
    for (const json::value& vm : description.at("vms").as_array()) {
      Vm& added = host.vms.emplace_back(Vm{vm.at("port_number").to_number<uint64_t>(), ParseAddress(vm.at("address")),
                                           static_cast<uint32_t>(plan.hosts.size())});
      if (const json::value* address = vm.as_object().if_contains("tunnel_address"))
        added.tunnel_address = ParseAddress(*address);
      if (const json::value* binding = vm.as_object().if_contains("binding"))
        added.binding = binding->to_number<Epoch>();
    }
    plan.hosts.push_back(std::move(host));
  }
  if (!root.at("peers").is_null()) plan.peers = ParsePeers(root.at("peers"));
  plan.pairs = ListPairs(plan.hosts, plan.shard_addresses.size());
  return plan;
}

}  // namespace epochwall::load
