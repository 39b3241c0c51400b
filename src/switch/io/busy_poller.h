// Keeps a worker's loop from sleeping for a while after a pass, which saves the next packet a wake-up.
//
// Like the kernel's halt polling, it adapts: a worker polls only while it would sleep for little longer than it takes
// to wake, and not while another thread needs its core. See journal/switch-workers-io.md.
#pragma once

#include "common/event_loop.h"

namespace epochwall::vswitch {

class BusyPoller {
 public:
  // Polls for `fixed_time` after every pass, unless that is 0.
  BusyPoller(EventLoop& loop, Duration fixed_time, bool is_adaptive, Instant (*read_clock)() = BootClock::now)
      : loop_(loop), fixed_time_(fixed_time), is_adaptive_(is_adaptive), read_clock_(read_clock) {}

  // The worker has work again, or has finished it. In a closed loop, senders wait for replies, so a wake-up costs
  // them throughput too, and polling is worth longer idle periods. See journal/tun-ports.md.
  void EndIdlePeriod(Instant now);
  void StartIdlePeriod(Instant now, bool is_closed_loop = false);
  bool IsPolling(Instant now) const { return now < end_time_; }

 private:
  static constexpr Duration kMaxCountedIdleTime = 400us;

  void KeepLoopBusy();

  EventLoop& loop_;
  const Duration fixed_time_;
  const bool is_adaptive_;
  Instant (*const read_clock_)();
  bool is_idle_ = false;
  bool is_posted_ = false;
  int time_scale_ = 1;  // Of the limits, in this idle period.
  Instant idle_start_time_{};
  Instant end_time_{};
  Instant check_time_{};
  Duration mean_idle_time_ = kMaxCountedIdleTime;
  Instant preemption_debt_time_{};  // A leaky bucket, which is empty from this time on.
};

}  // namespace epochwall::vswitch
