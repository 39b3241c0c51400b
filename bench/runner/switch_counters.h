// The switches' own packet counters, from their /metrics pages.
#pragma once

#include <optional>
#include <thread>
#include <vector>

#include "bench/runner/run_record.h"

namespace epochwall::bench {

// Returns the counters of the Prometheus text `page`, named without their common prefix and suffix and followed by
// their label's value, such as "vm_frames" and "drops.lease_expired".
workload::CounterMap ParseSwitchCounters(std::string_view page);
// Whether the workloads send packets that must be dropped and counted in `name`.
bool IsPolicyDrop(std::string_view name);

// A restart resets a switch's counters, and its drops while it recovers are expected. So each switch is read before and
// after the run, and just before and after each time in which a restart excuses its losses.
class SwitchCounterSampler {
 public:
  // Reads every switch. `switches` is indexed by host.
  explicit SwitchCounterSampler(cluster::NodeList switches);

  // Starts reading the switches that `record.faults` restart, at the scheduled times.
  void Start(const RunRecord& record, Instant origin);
  // Reads every switch again, and fills in the counters of `hosts`.
  void Finish(std::vector<HostRecord>& hosts);

 private:
  void SampleAll();
  // A sample is absent if the switch does not answer by `deadline`.
  void SampleHosts(const std::vector<size_t>& hosts, Instant deadline);

  cluster::NodeList switches_;
  // By host. The samples alternate between the beginning and the end of a period.
  std::vector<std::vector<std::optional<workload::CounterMap>>> samples_;
  std::jthread thread_;
};

}  // namespace epochwall::bench
