// What the switches have reported of their ports. It is in no row and no log record: a controller that takes over
// learns it from the next reports. journal/port-status.md has the reasons.
#pragma once

#include <array>
#include <memory>
#include <string>
#include <vector>

#include "absl/container/flat_hash_map.h"
#include "common/ids.h"
#include "proto/catalog.pb.h"

namespace epochwall::api {

// A decoded proto::PortReport.
struct HostPorts {
  bool operator==(const HostPorts&) const = default;

  Epoch newest_binding = 0;
  std::vector<uint64_t> down_ports;  // Ascending.
  uint64_t removal_count = 0;
  uint32_t process_nonce = 0;
};

// A copy shares all but the shard that it changes, so each request keeps the version with which it began.
class PortStatuses {
 public:
  // What the absence of a host means.
  enum class Phase {
    kCollecting,  // Its report is probably on the way, so a read should be repeated.
    kIncomplete,  // It is not known whether the host is alive.
    kComplete,    // The host is silent.
  };

  Phase GetPhase() const { return phase_; }
  void SetPhase(Phase phase) { phase_ = phase; }
  std::shared_ptr<const HostPorts> FindHost(const std::string& host_id) const;
  // Null removes the host.
  void SetHost(const std::string& host_id, std::shared_ptr<const HostPorts> ports);
  proto::PortResource::Status GetStatus(const proto::Resource& resource) const;

 private:
  using Shard = absl::flat_hash_map<std::string, std::shared_ptr<const HostPorts>>;
  static constexpr size_t kShardCount = 256;

  static size_t GetShardIndex(const std::string& host_id) { return std::hash<std::string>()(host_id) % kShardCount; }

  Phase phase_ = Phase::kComplete;
  std::array<std::shared_ptr<const Shard>, kShardCount> shards_;
};

}  // namespace epochwall::api
