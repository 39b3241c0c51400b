// Bounds the delay of a receive queue that gets more than its reader can forward, for as long as that lasts.
//
// A deep buffer must absorb a restart, a pause or a burst without loss, and those also cause long delays. So a queue is
// overloaded only if it keeps overflowing, or if its delay has kept growing for over a second of arrivals. Then its
// stale packets are discarded, and its buffer is limited, because the kernel drops at no cost to the reader. If tenants
// share the queue, the kernel cannot tell them apart: the reader discards by their TenantShares, and the buffer stays
// whole. See journal/overload-control.md.
#pragma once

#include <optional>

#include "common/clock.h"

namespace epochwall::vswitch {

class OverloadControl {
 public:
  // The limit of the buffer aims at the first. A shared queue discards beyond the second. Discarding can cost most of
  // what forwarding does, so a queue with a limit discards only beyond the third, which is while the limit settles.
  static constexpr Duration kTargetDelay = 10ms;
  static constexpr Duration kMaxDelay = 30ms;
  static constexpr Duration kMaxLimitedDelay = 70ms;
  // After so long without a read, a backlog says nothing about the load.
  static constexpr Duration kMaxReadInterval = 250ms;

  // A backlog lasts until a read empties the queue. `delay` is that of the batch's last packet, or zero if it is
  // unknown. `loss_count` rises with each overflow.
  void RecordBacklog(Instant now, Duration delay, uint64_t loss_count);
  void RecordEmptyQueue(Instant now);
  // Must be called within a few kMaxReadInterval of the last read, so that an idle queue gets its buffer back.
  void ExpireIfIdle(Instant now);

  // Timestamps cost time on every packet of the machine, so a short backlog does without.
  bool needs_timestamps() const { return needs_timestamps_; }
  bool is_overloaded() const { return is_overloaded_; }
  // The part of the buffer that the kernel should use.
  double buffer_share() const { return buffer_share_; }
  // Whether the last batch has waited longer than `max_delay` in an overloaded queue.
  bool IsBatchStale(Duration max_delay) const { return is_overloaded_ && batch_delay_ > max_delay; }

 private:
  struct Backlog {
    Instant start_time{};
    // The start of the last window of each kind.
    Instant growth_arrival_time{};
    Instant loss_time{};
    Duration window_delay{};
    Duration max_delay{};
    int growth_count = 0;
    int loss_window_count = 0;
  };

  bool HasExpired(Instant now) const;
  bool DetectOverload(Instant now, Duration delay, bool has_loss);
  void AdjustBuffer(Instant now, Duration delay);
  void ScaleBuffer(Instant now, double factor);

  bool needs_timestamps_ = false;
  bool is_overloaded_ = false;
  Duration batch_delay_{};
  std::optional<Backlog> backlog_;
  uint64_t loss_count_ = 0;
  Instant congestion_time_{};  // Of the last loss, stale batch or long backlog.
  Instant read_time_{};
  double buffer_share_ = 1;
  Instant adjustment_time_{};
  Duration min_delay_ = Duration::max();  // Of the packets that have arrived since.
};

}  // namespace epochwall::vswitch
