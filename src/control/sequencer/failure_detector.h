// Decides when a standby takes over. Only speed depends on it: the compare-and-swap keeps any choice safe.
//
// The active controller rewrites the head every 100 ms. A head that stands still may also mean that etcd is electing a
// leader, or that the member being read is cut off, so the standby first proves with a barrier write that etcd works,
// and then gives the active controller a grace period to write.
#pragma once

#include <algorithm>
#include <optional>
#include <utility>

#include "common/clock.h"

namespace epochwall::sequencer {

inline constexpr Duration kHeartbeatInterval = 100ms;

class FailureDetector {
 public:
  void NoteHeadChange(Instant now) {
    head_change_time_ = now;
    barrier_time_.reset();
  }
  // A new etcd leader commits the writes that its predecessor had received, so their author may have failed since.
  void NoteHeadChange(Instant now, uint64_t term) {
    const uint64_t previous_term = std::exchange(term_, term);
    NoteHeadChange(previous_term != 0 && term > previous_term ? head_change_time_ : now);
  }
  // A barrier returned the same head.
  void NoteBarrier(Instant now) { barrier_time_ = now; }
  // The active controller's thread used `cpu_time` without starting a write.
  void NoteComputation(Instant now, Duration cpu_time) {
    if (cpu_time >= kSuspicionTimeout) computation_end_ = now;
  }
  // This controller was replaced although it is alive. If the cause is a long computation that every successor
  // repeats, only a longer grace period ends the cycle. After a pause or a partition, a takeover must stay within 1 s.
  void NoteDemotion(Instant now) {
    const Duration limit = now < computation_end_ + kDemotionNoticeTime ? kMaxGracePeriod : 2 * kGracePeriod;
    backoff_grace_period_ = std::min(2 * GetGracePeriod(now), limit);
    backoff_end_ = now + kBackoffDuration;
  }

  Instant GetSuspicionTime() const { return head_change_time_ + kSuspicionTimeout; }
  bool NeedsBarrier(Instant now) const { return !barrier_time_ && now >= GetSuspicionTime(); }
  // `is_silent`: the active controller's link to this one is down too, so etcd's election is not the only cause.
  bool HasFailed(Instant now, bool is_silent = false) const {
    return barrier_time_ && ((is_silent && now >= backoff_end_) || now >= *barrier_time_ + GetGracePeriod(now));
  }

 private:
  static constexpr Duration kSuspicionTimeout = kHeartbeatInterval + 60ms;
  static constexpr Duration kGracePeriod = 230ms;
  static constexpr Duration kMaxGracePeriod = 4800ms;
  static constexpr Duration kBackoffDuration = 10s;
  static constexpr Duration kDemotionNoticeTime = 1s;

  Duration GetGracePeriod(Instant now) const { return now < backoff_end_ ? backoff_grace_period_ : kGracePeriod; }

  Instant head_change_time_;
  uint64_t term_ = 0;  // Of the last head change.
  std::optional<Instant> barrier_time_;
  Instant computation_end_ = Instant::min();
  Instant backoff_end_ = Instant::min();
  Duration backoff_grace_period_{};
};

}  // namespace epochwall::sequencer
