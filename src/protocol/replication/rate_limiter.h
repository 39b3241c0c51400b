// A token bucket, kept as the time at which it will be full again.
#pragma once

#include <algorithm>

#include "common/clock.h"

namespace epochwall::replication {

class RateLimiter {
 public:
  constexpr RateLimiter(Duration interval, int burst_count)
      : interval_(interval), burst_duration_(interval * (burst_count - 1)) {}

  // The earliest time at which a token is available.
  Instant GetReadyTime(Instant now) const { return full_at_ <= now ? now : std::max(now, full_at_ - burst_duration_); }
  void TakeToken(Instant now, int count = 1) { full_at_ = std::max(full_at_, now) + count * interval_; }

 private:
  Duration interval_;
  Duration burst_duration_;
  Instant full_at_ = Instant::min();
};

}  // namespace epochwall::replication
