// Decides when a switch stops waking for each datagram and reads its sockets once per interval instead.
//
// A wake-up costs tens of microseconds, far more than a packet. Like a NIC's adaptive interrupt moderation, polling
// starts only when it replaces several wake-ups by one, so a lightly loaded switch adds no latency.
// See journal/wake-ups.md.
#pragma once

#include <algorithm>

#include "common/clock.h"

namespace epochwall::vswitch {

class WakeupModerator {
 public:
  // An `interval` of 0 never polls.
  explicit WakeupModerator(Duration interval) : interval_(interval) {}

  // Called when the sockets are empty again, after a wake-up or a poll that found `message_count` messages.
  void RecordWakeup(Instant now, size_t message_count) {
    if (interval_ == Duration::zero()) return;
    // A burst needs only one wake-up, so messages count only while they would each have caused their own.
    const Duration earned = interval_ * (is_polling_ ? message_count : 1) / kBreakEvenCount;
    const Duration elapsed = is_polling_ ? interval_ : now - last_time_;
    last_time_ = now;
    credit_ = std::clamp(credit_ + earned - elapsed, Duration::zero(), kMaxCreditIntervals * interval_);
    if (is_polling_) {
      is_polling_ = credit_ > Duration::zero();
    } else if (credit_ == kMaxCreditIntervals * interval_) {
      // Polling slows a single request-response flow until it no longer qualifies, so the first polls must confirm.
      is_polling_ = true;
      credit_ = interval_;
    }
  }

  // Polling must be earned again from the start.
  void StopPolling() {
    is_polling_ = false;
    credit_ = {};
  }

  bool is_polling() const { return is_polling_; }
  Duration interval() const { return interval_; }

 private:
  static constexpr int kBreakEvenCount = 2;  // Wake-ups per interval.
  static constexpr int kMaxCreditIntervals = 8;

  Duration interval_;
  Duration credit_{};
  Instant last_time_{};
  bool is_polling_ = false;
};

}  // namespace epochwall::vswitch
