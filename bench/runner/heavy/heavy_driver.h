// Runs heavy loads at their scheduled times, each stream on its own thread.
#pragma once

#include <future>

#include "bench/runner/heavy/heavy_loads.h"

namespace epochwall::bench {

struct HeavyLoadOutcome {
  std::optional<RequestStreamOutcome> requests;
  std::list<PacketStreamOutcome> packet_streams;
};

class HeavyDriver {
 public:
  // `origin` is the run's time 0.
  HeavyDriver(std::list<HeavyLoad>& loads, const cluster::ClusterDirectory& directory, Instant origin);
  ~HeavyDriver() { stop_source_.request_stop(); }

  bool IsFinished() const;
  // Stops the threads. The result is indexed like the workload's heavy_loads.
  std::vector<HeavyLoadOutcome> TakeOutcomes();

 private:
  void StartTask(Instant begin, std::function<void()> task);

  std::stop_source stop_source_;
  std::vector<HeavyLoadOutcome> outcomes_;
  std::vector<std::future<void>> tasks_;
};

}  // namespace epochwall::bench
