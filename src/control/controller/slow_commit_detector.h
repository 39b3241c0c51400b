// Tells an etcd whose every commit is slow from one that has dropped a write or was paused once.
#pragma once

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
      is_slow_ = false;
    }
    is_slow_ |= start_time >= first_answer_time_;
    expiry_time_ = now + kExpiryDelay;
  }

  // Whether a write that started after a slow answer was slow too.
  bool IsSlow(Instant now) const { return is_slow_ && now < expiry_time_; }

 private:
  static constexpr Duration kMinSlowLatency = 500ms;
  static constexpr Duration kExpiryDelay = 5s;  // No attempt lasts longer.

  Instant first_answer_time_;
  Instant expiry_time_ = Instant::min();
  bool is_slow_ = false;
};

}  // namespace epochwall::controller
