// Finds the periods in which a thread did not run, and in which its input gathered.
#pragma once

#include "switch/pipeline/io.h"

namespace epochwall::vswitch {

class PauseDetector {
 public:
  static constexpr Duration kTickInterval = 100ms;

  // A switch inherits the input of up to 2 s before its start.
  explicit PauseDetector(Instant now) : tick_time_(now), last_pause_{now - 2s, now} {}

  // The thread calls it every kTickInterval.
  void Tick(Instant now) {
    last_pause_ = GetLastPause(now);
    tick_time_ = now;
  }
  // As datapath::Output's.
  datapath::Pause GetLastPause(Instant now) const {
    if (now < tick_time_ + 2 * kTickInterval) return last_pause_;
    return {tick_time_ == last_pause_.end_time ? last_pause_.start_time : tick_time_, now};
  }

 private:
  Instant tick_time_;
  datapath::Pause last_pause_;
};

}  // namespace epochwall::vswitch
