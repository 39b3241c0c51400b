// Divides a thread's CPU time between its input and the datapath's background work (datapath::Output), while it has
// both. Otherwise retries would crowd out the answers that end them. See
// journal/bugs/limits-many-ports-input-starved.md.
#pragma once

#include <algorithm>
#include <optional>

#include "absl/functional/function_ref.h"
#include "common/cpu_time.h"

namespace epochwall::vswitch {

class WorkMeter {
 public:
  struct Reading {
    Instant time;
    std::optional<Duration> cpu_time;
    Duration background_time{};
  };

  // From a read that leaves more in its queue, until all queues are empty.
  void set_has_backlog(bool has_backlog) { has_backlog_ = has_backlog; }
  Reading TakeReading(Instant now) const {
    const bool reads_cpu_clock = has_backlog_ && now < cpu_clock_expiry_;
    return {now, reads_cpu_clock ? std::optional(GetThreadCpuTime()) : std::nullopt, background_time_};
  }
  // Returns the CPU time since `start`, less that of the background work.
  Duration RecordInputWork(const Reading& start, Instant now) {
    const Duration time = std::max(MeasureTime(start, now) - (background_time_ - start.background_time), Duration());
    input_deficit_ = std::max(input_deficit_ - time, Duration());
    return time;
  }
  // With `has_input`, skips `work` until input has had as much time as the last work took.
  void RunBackgroundWork(bool has_input, absl::FunctionRef<void()> work) {
    if (has_input && input_deficit_ > Duration::zero()) return;
    const Reading start = TakeReading(BootClock::now());
    work();
    const Duration time = MeasureTime(start, BootClock::now());
    background_time_ += time;
    input_deficit_ = std::min(time, kMaxInputDeficit);
  }

 private:
  // Reading the CPU time is a system call. So elapsed time stands for it, except during a backlog after work that took
  // this long.
  static constexpr Duration kMaxElapsedTime = 500us;
  static constexpr Duration kCpuClockTimeout = 1s;
  static constexpr Duration kMaxInputDeficit = 20ms;

  Duration MeasureTime(const Reading& start, Instant now) {
    const Duration elapsed = now - start.time;
    if (elapsed <= kMaxElapsedTime) [[likely]]
      return elapsed;
    cpu_clock_expiry_ = now + kCpuClockTimeout;
    return start.cpu_time ? std::min(elapsed, GetThreadCpuTime() - *start.cpu_time) : elapsed;
  }

  bool has_backlog_ = false;
  Instant cpu_clock_expiry_{};
  Duration background_time_{};  // In total.
  Duration input_deficit_{};
};

}  // namespace epochwall::vswitch
