#include "switch/replica/congestion_window.h"

#include <algorithm>
#include <utility>

#include "protocol/lease/timings.h"

namespace epochwall::replica {
namespace {

// More than the other limits of a StreamWindow allow.
constexpr size_t kMaxSize = 1024 * CongestionWindow::kMinSize;
constexpr Duration kMinQueueingDelay = 10ms;
// With a fifth of the datagrams lost in each direction, 36% of the attempts time out, with a deviation of 6%.
constexpr double kHeavyTimeoutShare = 0.6;
constexpr double kFrequentTimeoutShare = 0.1;
constexpr Duration kMinLongRoundTrip = 50ms;
// Answers that arrive closer together have waited for the same pause.
constexpr Duration kMinSampleSpacing = 20ms;
// A batch ends after this long without a request.
constexpr Duration kMaxBatchGap = 1ms;
constexpr int kLossyBatchRoundTripCount = 4;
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

void CongestionWindow::AddRoundTrip(Instant send_time, Instant answer_time) {
  const bool is_independent =
      send_time >= sample_answer_time_ || answer_time >= sample_answer_time_ + kMinSampleSpacing;
  if (send_time <= sample_send_time_ || !is_independent) return;
  sample_send_time_ = send_time;
  sample_answer_time_ = answer_time;
  std::shift_right(round_trips_.begin(), round_trips_.end(), 1);
  round_trips_.front() = answer_time - send_time;
  min_round_trip_ = std::min(min_round_trip_, round_trips_.front());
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

Duration CongestionWindow::GetBatchInterval() const {
  if (!IsSlow() && !(HasLongQueue() && HasFrequentLoss())) return {};
  Duration interval = kMaxBatchInterval;
  while (interval > (HasFrequentLoss() ? kLossyBatchRoundTripCount : 1) * GetRoundTrip()) interval /= 2;
  return interval;
}

bool CongestionWindow::TryJoinBatch(Instant now, Instant interval_end) {
  if (batch_time_ >= interval_end - GetBatchInterval() && now > batch_time_ + kMaxBatchGap) return false;
  batch_time_ = now;
  return true;
}

bool CongestionWindow::IsSlow() const { return HasQueueingDelay() && GetRoundTrip() >= lease::kSlowRoundTrip; }

bool CongestionWindow::HasLongQueue() const { return HasQueueingDelay() && GetRoundTrip() >= kMinLongRoundTrip; }

bool CongestionWindow::HasFrequentLoss() const { return timeout_share_ > kFrequentTimeoutShare; }

bool CongestionWindow::HasHeavyLoss() const { return timeout_share_ > kHeavyTimeoutShare; }

Duration CongestionWindow::GetRoundTrip() const { return std::ranges::min(round_trips_); }

Duration CongestionWindow::GetMedianRoundTrip() const {
  auto samples = round_trips_;
  std::ranges::sort(samples);
  return samples[samples.size() / 2];
}

bool CongestionWindow::HasQueueingDelay() const { return GetRoundTrip() - kMinQueueingDelay > min_round_trip_; }

}  // namespace epochwall::replica
