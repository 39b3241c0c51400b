#pragma once

#include <memory>
#include <string>
#include <vector>

#include "common/clock.h"
#include "common/ip_address.h"
#include "switch/conntrack/imported_entry.h"
#include "switch/packet/tunnel_key.h"

namespace epochwall::conntrack {
class PreparedIndex;
}

namespace epochwall::datapath {

class FlowLogQueue;

inline constexpr size_t kMaxWorkerCount = 32;

struct Config {
  // With more shards than workers, a worker nearly always finds one that is free.
  size_t GetShardCount() const { return worker_count == 1 ? 1 : 2 * worker_count; }
  // Worker 0 is the control thread. Several forwarding workers follow it, but a single one shares it.
  size_t GetThreadCount() const { return worker_count == 1 ? 1 : worker_count + 1; }
  std::string GetStorageIdentity() const { return cluster_id + " " + host_id; }

  std::string cluster_id;
  std::string host_id;
  Endpoint tunnel_address;
  std::vector<packet::TunnelKey> keys;  // At least one.
  uint64_t seed = 0;                    // Secret, and different at each start.
  // The bits of the header's flow hash by which the Output separates GSO messages. Receivers may steer by all of it.
  uint8_t flow_hash_mask = UINT8_MAX;
  // For a shard whose owner makes no progress. Several times the longest slice of work that a shard does.
  Duration stall_timeout = 2ms;
  uint32_t max_entries = 4'000'000;
  uint32_t default_tenant_quota = 1'000'000;  // Entries on this host.
  std::vector<conntrack::ImportedEntry> imported_entries;
  conntrack::PreparedIndex* prepared_index = nullptr;  // As for conntrack::Table.
  size_t min_deferring_port_count = 0;                 // As in proto::Subscription.
  size_t worker_count = 1;                             // At most kMaxWorkerCount.
  packet::TunnelProtection tunnel_protection = packet::TunnelProtection::kEncrypt;
  bool is_gateway = false;                       // See edge.h.
  std::shared_ptr<FlowLogQueue> flow_log_queue;  // Without one, no flow is logged.
};

}  // namespace epochwall::datapath
