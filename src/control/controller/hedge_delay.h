// How long a write waits before it is sent to another etcd member too. Each copy is a Raft entry that every member
// syncs, so a delay below the usual latency multiplies the load of an etcd that is already slow.
#pragma once

#include <algorithm>

#include "common/clock.h"

namespace epochwall::controller {

class HedgeDelay {
 public:
  // For the first answer to each write. `start_time` is that of the answered attempt.
  void NoteAnswer(Instant now, Instant start_time) {
    if (start_time < sample_time_) return;  // One stall delays every outstanding write.
    const Duration average = GetAverageLatency(now);
    // A single stall must not slow the failover that may follow it.
    const Duration latency = std::min(now - start_time, std::max(kMaxFirstSample, 4 * average));
    average_latency_ = average + (latency - average) / 4;
    sample_time_ = now;
  }

  Duration GetDelay(Instant now, Duration min_delay) const {
    return std::max(min_delay, std::min(2 * GetAverageLatency(now), kMaxDelay));
  }

 private:
  static constexpr Duration kMaxFirstSample = 100ms;
  static constexpr Duration kMaxDelay = 1s;
  static constexpr Duration kExpiryDelay = 5s;

  Duration GetAverageLatency(Instant now) const {
    return now < sample_time_ + kExpiryDelay ? average_latency_ : Duration::zero();
  }

  Instant sample_time_ = Instant::min();
  Duration average_latency_{};
};

}  // namespace epochwall::controller
