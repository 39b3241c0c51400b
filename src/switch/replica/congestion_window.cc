#include "switch/replica/congestion_window.h"

#include <algorithm>
#include <utility>

namespace epochwall::replica {
namespace {

// More than the other limits of a StreamWindow allow.
constexpr size_t kMaxSize = 1024 * CongestionWindow::kMinSize;
constexpr Duration kMinQueueingDelay = 10ms;
// With a fifth of the datagrams lost in each direction, 36% of the attempts time out, with a deviation of 6%.
constexpr double kHeavyTimeoutShare = 0.6;
constexpr double kFrequentTimeoutShare = 0.1;
constexpr Duration kMinLongRoundTrip = 50ms;
// A batch ends after this long without a request, and the next one starts this many round trips later.
constexpr Duration kMaxBatchGap = 1ms;
constexpr int kBatchIntervalRoundTripCount = 4;
constexpr Duration kMaxBatchInterval = 500ms;
constexpr double kAttemptWeight = 1.0 / 32;

}  // namespace

size_t CongestionWindow::CountAllowedDatagrams() const {
  return std::max<size_t>((size_ - std::min(in_flight_size_, size_)) / kMinSize, 1);
}

size_t CongestionWindow::AddInFlight(Instant now, size_t byte_count) {
  const size_t cost = byte_count + (std::exchange(send_time_, now) != now ? kMinSize : 0);
  in_flight_size_ += cost;
  return cost;
}

void CongestionWindow::AddRoundTrip(Duration lower_bound, Duration upper_bound) {
  std::shift_right(lower_bounds_.begin(), lower_bounds_.end(), 1);
  std::shift_right(upper_bounds_.begin(), upper_bounds_.end(), 1);
  lower_bounds_.front() = lower_bound;
  upper_bounds_.front() = upper_bound;
  min_round_trip_ = std::min(min_round_trip_, upper_bound);
}

void CongestionWindow::RecordDelivery(size_t byte_count) {
  // Each round trip doubles the window, or adds half a datagram if there is a queue.
  size_ = std::min(size_ + (HasQueueingDelay() ? std::min(byte_count, size_) * kMinSize / size_ / 2 : byte_count),
                   kMaxSize);
}

void CongestionWindow::Reduce(Instant now, Instant request_time) {
  if (request_time < reduction_time_) return;
  reduction_time_ = now;
  size_ = std::max(std::min(size_, in_flight_size_) / 2, kMinSize);
}

void CongestionWindow::RecordAttempt(bool has_timed_out) {
  timeout_share_ += kAttemptWeight * ((has_timed_out ? 1 : 0) - timeout_share_);
}

Instant CongestionWindow::JoinBatch(Instant now) {
  if (HasLongQueue() && HasFrequentLoss() && now > batch_time_ + kMaxBatchGap) {
    const Instant next_time = batch_time_ + std::min(kBatchIntervalRoundTripCount * GetRoundTrip(), kMaxBatchInterval);
    if (now < next_time) return next_time;
  }
  return batch_time_ = now;
}

bool CongestionWindow::HasLongQueue() const { return HasQueueingDelay() && GetRoundTrip() >= kMinLongRoundTrip; }

bool CongestionWindow::HasFrequentLoss() const { return timeout_share_ > kFrequentTimeoutShare; }

bool CongestionWindow::HasHeavyLoss() const { return timeout_share_ > kHeavyTimeoutShare; }

Duration CongestionWindow::GetRoundTrip() const { return std::ranges::min(upper_bounds_); }

bool CongestionWindow::HasQueueingDelay() const {
  return std::ranges::min(lower_bounds_) - kMinQueueingDelay > min_round_trip_;
}

}  // namespace epochwall::replica
