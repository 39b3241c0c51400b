// Who talks to whom. Every connection has its client on host 0, the host under test, and its server on another host.
//
// A shard is a thread with a UDP address, as a hypervisor has. VM V of each host belongs to shard V modulo the shard
// count, and a connection joins two VMs of one shard. Shards with the same address receive its packets at random.
#pragma once

#include <optional>
#include <string>
#include <vector>

#include "common/ids.h"
#include "common/ip_address.h"
#include "switch/packet/tunnel_key.h"

namespace epochwall::load {

inline constexpr uint16_t kAllowedPort = 80;
inline constexpr uint16_t kDeniedPort = 81;

struct Vm {
  uint64_t port_number = 0;
  uint32_t address = 0;
  uint32_t host_index = 0;
  // These two are only for Peers.
  uint32_t tunnel_address = 0;
  Epoch binding = 0;
};

// The load generator stands in for the peers' switches. Each VM after host 0 then has a tunnel address of its own, one
// above the previous VM's, and such a Host is only a group of one peer for each shard.
struct Peers {
  enum class Format : uint8_t {
    kEpochwall,
    kNull,    // The same, but the switch does not seal its datagrams.
    kGeneve,  // Ethernet in Geneve without options, on the Hosts' `interface`.
  };

  Format format = Format::kEpochwall;
  Endpoint switch_address;  // Host 0's tunnel endpoint.
  uint16_t port = 0;        // Of every peer's tunnel endpoint.
  std::string cluster_id;
  std::vector<packet::TunnelKey> keys{1};
  packet::TunnelProtection protection = packet::TunnelProtection::kHeader;
  TenantId tenant{1};
  Epoch stamp = 0;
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
  std::optional<Peers> peers;
  std::vector<std::pair<Vm, Vm>> pairs;  // Every client with every server of its shard.
};

}  // namespace epochwall::load
