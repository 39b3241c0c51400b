// Reads the switches' and controllers' /metrics pages throughout a run, to time lease lapses and takeovers.
#pragma once

#include <thread>

#include "bench/workload/run_time.h"
#include "cli/cluster/cluster_directory.h"
#include "proto/workload.pb.h"

namespace epochwall::bench {

// Returns the switch of each heavy load and the next few, which are its peers. Reading a whole fleet would load it.
cluster::NodeList SelectSampledSwitches(const proto::Workload& workload, const cluster::NodeList& switches);

// The counts are since each node's previous answer.
struct HealthSample {
  workload::RunTime time = 0;
  uint64_t lease_lapse_count = 0;  // Switches that began to lack a lease.
  uint64_t takeover_count = 0;
  uint64_t unanswered_count = 0;
  double max_switch_bytes = 0;
};

class HealthSampler {
 public:
  // Starts at once. `origin` is the run's time 0.
  HealthSampler(cluster::NodeList switches, const cluster::NodeList& controllers, Instant origin);

  // Takes a last sample and stops.
  std::vector<HealthSample> TakeSamples();

 private:
  struct NodeState {
    std::optional<uint64_t> counter;  // A switch's drops for lack of a lease, or a controller's takeovers.
    bool is_lapsed = false;
  };

  void SampleNodes();

  cluster::NodeList nodes_;
  Instant origin_;
  std::vector<NodeState> states_;
  std::vector<HealthSample> samples_;
  std::jthread thread_;
};

}  // namespace epochwall::bench
