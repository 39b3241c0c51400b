// Finds the periods in which a thread did not run, and in which its input gathered.
#pragma once

#include "switch/pipeline/io.h"

namespace epochwall::vswitch {

class PauseDetector {
 public:
  // No pause of this length is missed.
  static constexpr Duration kMinPauseLength = 200ms;

  // A switch inherits the input of up to 2 s before its start.
  explicit PauseDetector(Instant now) : tick_time_(now), last_pause_{now - 2s, now} {}

  // The thread calls it whenever it runs anyway, and at GetDeadline. Returns true if that has changed.
  bool Tick(Instant now) {
    if (now < tick_time_ + kMinTickInterval) return false;
    last_pause_ = GetLastPause(now);
    tick_time_ = now;
    return true;
  }
  // A thread that wakes for other reasons seldom reaches it. See journal/switch-cost.md.
  Instant GetDeadline() const { return tick_time_ + kMaxTickInterval; }
  // As datapath::Output's.
  datapath::Pause GetLastPause(Instant now) const {
    if (now < tick_time_ + kMinPauseLength) return last_pause_;
    // The input of the previous pause may still be unread.
    return {tick_time_ < last_pause_.end_time + kMaxTickInterval ? last_pause_.start_time : tick_time_, now};
  }

 private:
  static constexpr Duration kMinTickInterval = 40ms;
  static constexpr Duration kMaxTickInterval = 130ms;

  Instant tick_time_;
  datapath::Pause last_pause_;
};

}  // namespace epochwall::vswitch
