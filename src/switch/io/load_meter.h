// A worker's recent load, by which it offloads device queues and collects larger batches.
// See journal/datapath-scaling.md.
#pragma once

#include <cstddef>
#include <utility>

#include "common/clock.h"

namespace epochwall::vswitch {

class LoadMeter {
 public:
  static constexpr Duration kWindow = 10ms;

  // `datagram_count` is what the pass has read from sockets. Returns true if it ends a window in which the worker was
  // busy enough for packets to queue.
  bool RecordPass(Instant start_time, Instant end_time, size_t datagram_count) {
    busy_time_ += end_time - start_time;
    datagram_count_ += datagram_count;
    const Duration elapsed = end_time - window_start_time_;
    if (elapsed < kWindow) return false;
    window_start_time_ = end_time;
    has_high_rate_ = std::exchange(datagram_count_, 0) >= static_cast<size_t>(elapsed / kHighRateInterval);
    return std::exchange(busy_time_, {}) > elapsed * kBusyPercent / 100;
  }

  // In the last window. Only senders that use GSO reach it.
  bool has_high_rate() const { return has_high_rate_; }

 private:
  static constexpr int kBusyPercent = 60;
  static constexpr Duration kHighRateInterval = 2500ns;  // For each datagram.

  Instant window_start_time_{};
  Duration busy_time_{};
  size_t datagram_count_ = 0;
  bool has_high_rate_ = false;
};

}  // namespace epochwall::vswitch
