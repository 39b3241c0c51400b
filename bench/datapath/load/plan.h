// Who talks to whom. Every connection has its client on host 0, the host under test, and its server on another host.
//
// A shard is a thread with a UDP address, as a hypervisor has. VM V of each host belongs to shard V modulo the shard
// count, and a connection joins two VMs of one shard. Shards with the same address receive its packets at random.
#pragma once

#include <optional>
#include <string>
#include <vector>

#include "common/ip_address.h"

namespace epochwall::load {

inline constexpr uint16_t kAllowedPort = 80;
inline constexpr uint16_t kDeniedPort = 81;

struct Vm {
  uint64_t port_number = 0;
  uint32_t address = 0;
  uint32_t host_index = 0;
};

struct Host {
  std::optional<Endpoint> vm_link;  // Without it or `interface`, each shard sends to itself.
  std::string interface;            // Set instead of `vm_link` for a switch with Ethernet ports.
  std::vector<Vm> vms;              // A multiple of the shard count.
};

struct Connection {
  const Vm* client;
  const Vm* server;
  uint16_t src_port;
  uint16_t dst_port;
};

struct Plan {
  // Reads what bench/datapath/load_driver.py writes.
  static Plan ReadFile(const std::string& path);

  // The connection belongs to shard `index` modulo the shard count.
  Connection GetConnection(uint32_t index, bool is_denied) const {
    const uint32_t pair_count = pairs.size();
    const auto& [client, server] = pairs[index % pair_count];
    return {&client, &server, static_cast<uint16_t>(1024 + index / pair_count), is_denied ? kDeniedPort : kAllowedPort};
  }

  std::vector<Endpoint> shard_addresses;
  std::vector<Host> hosts;
  std::vector<std::pair<Vm, Vm>> pairs;  // Every client with every server of its shard.
};

}  // namespace epochwall::load
