// Divides a scenario into the plans of its hosts.
#pragma once

#include <map>
#include <span>

#include "bench/workload/scenario.h"

namespace epochwall::bench {

using workload::RunTime;

class HostPlanner {
 public:
  // `scenario` must outlive this object.
  explicit HostPlanner(const workload::Scenario& scenario);

  // `port_numbers` is indexed by VM.
  proto::HostPlan MakePlan(uint32_t host, uint32_t run_id, std::span<const uint64_t> port_numbers) const;

  // The bundles with an end on `host`.
  const std::vector<uint32_t>& GetBundles(uint32_t host) const { return bundles_by_host_[host]; }
  // The long-lived connections with an end on `host`.
  uint64_t CountConnections(uint32_t host) const;
  uint64_t connection_count() const { return connection_count_; }
  // When the last packet has been sent and has had time to arrive.
  RunTime end_time() const { return end_time_; }

 private:
  void AddMigratingStreams(uint32_t bundle_index);

  const workload::Scenario& scenario_;
  std::vector<std::vector<uint32_t>> bundles_by_host_;
  std::vector<std::vector<uint32_t>> vms_by_host_;
  std::vector<std::map<uint32_t, uint32_t>> migrating_vms_by_host_and_stream_;  // See HostPlan.
  uint64_t connection_count_ = 0;
  RunTime setup_duration_;
  proto::TimeWindow final_sweep_;  // Begins once every edit is past its deadline and every fault has healed.
  RunTime end_time_;
};

}  // namespace epochwall::bench
