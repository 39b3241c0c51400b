#include "switch/io/overload_control.h"

#include <algorithm>
#include <utility>

namespace epochwall::vswitch {
namespace {

// Windows of growth are in arrival time, in which a burst or a pause falls into one or two.
constexpr Duration kGrowthWindow = 200ms;
constexpr int kMinGrowthCount = 6;
constexpr Duration kLossWindow = 50ms;
constexpr int kMinLossWindowCount = 3;
// A queue just beyond its capacity takes this long to become stale again.
constexpr Duration kOverloadTimeout = 3s;
constexpr Duration kAdjustmentInterval = 50ms;
constexpr Duration kLargeStepDelay = 45ms;
constexpr double kMinBufferShare = 1.0 / 512;

}  // namespace

void OverloadControl::RecordBacklog(Instant now, Duration delay, uint64_t loss_count) {
  const bool has_loss = std::exchange(loss_count_, loss_count) != loss_count;
  if (!backlog_) backlog_ = {.start_time = now};
  needs_timestamps_ |= now >= backlog_->start_time + kTargetDelay;
  if (!needs_timestamps_) return;
  if (is_overloaded_ && HasExpired(now)) {
    *this = {};
    return;
  }
  read_time_ = now;
  if (!is_overloaded_ && DetectOverload(now, delay, has_loss)) is_overloaded_ = true;
  batch_delay_ = delay;
  if (!is_overloaded_ || has_loss || delay > kMaxDelay) congestion_time_ = now;
  if (is_overloaded_) AdjustBuffer(now, delay);
}

void OverloadControl::RecordEmptyQueue(Instant now) {
  backlog_.reset();
  if (!needs_timestamps_) return;
  batch_delay_ = {};
  // The limit has left the reader idle, or the overload is over.
  if (is_overloaded_) ScaleBuffer(now, 1.5);
  if (HasExpired(now)) *this = {};
  read_time_ = now;
}

void OverloadControl::ExpireIfIdle(Instant now) {
  if (!backlog_ && HasExpired(now)) *this = {};
}

bool OverloadControl::HasExpired(Instant now) const {
  return now >= congestion_time_ + kOverloadTimeout || now >= read_time_ + kMaxReadInterval;
}

bool OverloadControl::DetectOverload(Instant now, Duration delay, bool has_loss) {
  Backlog& backlog = *backlog_;
  const Instant arrival_time = now - delay;
  // What waited during a pause or a restart is forwarded, whatever happens behind it.
  if (delay == Duration::zero() || arrival_time < backlog.start_time) return false;
  if (has_loss && now >= backlog.loss_time + kLossWindow) {
    backlog.loss_time = now;
    ++backlog.loss_window_count;
  }
  if (arrival_time >= backlog.growth_arrival_time + kGrowthWindow) {
    backlog.growth_arrival_time = arrival_time;
    backlog.max_delay = std::max(backlog.max_delay, delay);
    // A backlog that is draining, however unevenly, soon falls below its maximum.
    if (delay > std::max({backlog.window_delay, backlog.max_delay * 9 / 10, kMaxDelay})) ++backlog.growth_count;
    backlog.window_delay = delay;
  }
  return backlog.loss_window_count >= kMinLossWindowCount || backlog.growth_count >= kMinGrowthCount;
}

// The minimum delay ignores the reader's preemptions, and only packets that a limit has admitted show its effect. A
// reader that runs in slices never reaches the target, so the last steps are small, and an empty queue undoes several.
void OverloadControl::AdjustBuffer(Instant now, Duration delay) {
  if (now - delay > adjustment_time_) min_delay_ = std::min(min_delay_, delay);
  if (now < adjustment_time_ + kAdjustmentInterval || min_delay_ == Duration::max()) return;
  const double small_step = min_delay_ > kTargetDelay ? 0.9 : 1.1;
  ScaleBuffer(now, min_delay_ > kLargeStepDelay ? 0.4 : small_step);
}

void OverloadControl::ScaleBuffer(Instant now, double factor) {
  buffer_share_ = std::clamp(buffer_share_ * factor, kMinBufferShare, 1.0);
  adjustment_time_ = now;
  min_delay_ = Duration::max();
}

}  // namespace epochwall::vswitch
