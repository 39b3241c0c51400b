// Tells an etcd whose every commit is slow from one that has dropped a write or was paused once.
#pragma once

#include <optional>

#include "common/clock.h"

namespace epochwall::controller {

class SlowCommitDetector {
 public:
  // For the first answer to each write, also after its timeout. `start_time` is that of the answered attempt.
  void NoteAnswer(Instant now, Instant start_time) {
    if (now - start_time < kMinSlowLatency) {
      expiry_time_ = Instant::min();
      return;
    }
    if (now >= expiry_time_) {
      first_answer_time_ = now;
      latency_.reset();
    }
    if (start_time >= first_answer_time_) latency_ = now - start_time;
    expiry_time_ = now + kExpiryDelay;
  }

  // Returns nothing unless a write that started after a slow answer was slow too.
  std::optional<Duration> FindSlowLatency(Instant now) const { return now < expiry_time_ ? latency_ : std::nullopt; }

 private:
  static constexpr Duration kMinSlowLatency = 500ms;
  static constexpr Duration kExpiryDelay = 5s;  // No attempt lasts longer.

  Instant first_answer_time_;
  Instant expiry_time_ = Instant::min();
  std::optional<Duration> latency_;
};

}  // namespace epochwall::controller
