#include "plan.h"

#include <boost/json.hpp>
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
      host.vms.push_back({vm.at("port_number").to_number<uint64_t>(),
                          static_cast<uint32_t>(IpAddress::Parse(vm.at("address").as_string()).value().low),
                          static_cast<uint32_t>(plan.hosts.size())});
    }
    plan.hosts.push_back(std::move(host));
  }
  plan.pairs = ListPairs(plan.hosts, plan.shard_addresses.size());
  return plan;
}

}  // namespace epochwall::load
