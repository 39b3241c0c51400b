// Reads every switch's /metrics page throughout a run, to time how long replicas are missing.
#pragma once

#include <thread>

#include "bench/workload/run_time.h"
#include "cli/cluster/cluster_directory.h"

namespace epochwall::bench {

struct RedundancySample {
  workload::RunTime time = 0;
  std::vector<uint32_t> degraded_hosts;  // Their switches restore, lack a filled holder or did not answer.
  uint64_t placement_epoch_count = 0;    // Since each controller's previous answer.
};

class RedundancySampler {
 public:
  // Starts at once. `switches` is indexed by host, and `origin` is the run's time 0.
  RedundancySampler(cluster::NodeList switches, cluster::NodeList controllers, Instant origin);

  // Takes a last sample and stops.
  std::vector<RedundancySample> TakeSamples();

 private:
  void SampleNodes();

  cluster::NodeList switches_;
  cluster::NodeList controllers_;
  Instant origin_;
  std::vector<std::optional<uint64_t>> placement_epoch_counts_;  // By controller.
  std::vector<RedundancySample> samples_;
  std::jthread thread_;
};

}  // namespace epochwall::bench
