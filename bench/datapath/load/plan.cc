#include "plan.h"

#include <boost/json.hpp>

#include "common/files.h"

namespace epochwall::load {

namespace json = boost::json;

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
    } else {
      host.vm_link = Endpoint::ParseField("vm_link", description.at("vm_link").as_string());
    }
    for (const json::value& vm : description.at("vms").as_array()) {
      host.vms.push_back({vm.at("port_number").to_number<uint64_t>(),
                          static_cast<uint32_t>(IpAddress::Parse(vm.at("address").as_string()).value().low),
                          static_cast<uint32_t>(plan.hosts.size())});
    }
    plan.hosts.push_back(std::move(host));
  }
  return plan;
}

// `index` is read as digits: shard, peer, client VM, server VM, and source port.
Connection Plan::GetConnection(uint32_t index, bool is_denied) const {
  const auto take_digit = [&index](uint32_t base) { return std::exchange(index, index / base) % base; };
  const uint32_t shard_count = shard_addresses.size();
  const uint32_t shard = take_digit(shard_count);
  const Host& peer = hosts[1 + take_digit(hosts.size() - 1)];
  const Vm& client = hosts[0].vms[take_digit(hosts[0].vms.size() / shard_count) * shard_count + shard];
  const Vm& server = peer.vms[take_digit(peer.vms.size() / shard_count) * shard_count + shard];
  return {&client, &server, static_cast<uint16_t>(1024 + index), is_denied ? kDeniedPort : kAllowedPort};
}

}  // namespace epochwall::load
