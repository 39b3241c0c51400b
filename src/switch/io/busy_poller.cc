#include "switch/io/busy_poller.h"

#include <algorithm>
#include <utility>

namespace epochwall::vswitch {
namespace {

constexpr Duration kMaxMeanIdleTime = 100us;
constexpr Duration kAdaptivePollTime = 200us;
constexpr int kClosedLoopTimeScale = 4;
// A longer interval between two checks means that the thread was preempted. A sleeping one would have been preferred.
constexpr Duration kMaxCheckInterval = 1ms;
constexpr Duration kDebtPerPreemption = 200ms;
constexpr Duration kMaxDebt = 500ms;

}  // namespace

void BusyPoller::EndIdlePeriod(Instant now) {
  if (std::exchange(is_idle_, false))
    mean_idle_time_ += (std::min((now - idle_start_time_) / time_scale_, kMaxCountedIdleTime) - mean_idle_time_) / 16;
}

void BusyPoller::StartIdlePeriod(Instant now, bool is_closed_loop) {
  time_scale_ = is_closed_loop ? kClosedLoopTimeScale : 1;
  is_idle_ = true;
  idle_start_time_ = check_time_ = now;
  const bool is_worthwhile =
      is_adaptive_ && mean_idle_time_ < kMaxMeanIdleTime && preemption_debt_time_ < now + kMaxDebt;
  end_time_ = now + std::max(fixed_time_, is_worthwhile ? time_scale_ * kAdaptivePollTime : Duration::zero());
  if (IsPolling(now) && !is_posted_) KeepLoopBusy();
}

// While a handler is queued, the loop checks its descriptors without blocking.
void BusyPoller::KeepLoopBusy() {
  const Instant now = read_clock_();
  if (is_idle_ && now - std::exchange(check_time_, now) > kMaxCheckInterval)
    preemption_debt_time_ = std::max(preemption_debt_time_, now) + kDebtPerPreemption;
  is_posted_ = is_idle_ && IsPolling(now);
  if (is_posted_) loop_.Post([this] { KeepLoopBusy(); });
}

}  // namespace epochwall::vswitch
