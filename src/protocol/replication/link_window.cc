#include "protocol/replication/link_window.h"

#include <algorithm>
#include <cmath>
#include <utility>

#include "proto/control.pb.h"

namespace epochwall::replication {
namespace {

constexpr size_t kBytesPerAckRequest = 4096;
// A fragment of whole chunks is slightly smaller than its limit, which must not admit another one.
constexpr size_t kFragmentShortfallBytes = 1024;
// The payload of 1 Mbit/s, the slowest link on which the leases must last. Any further delay is the link's own.
constexpr Duration kMaxTimePerByte = 10us;
// If a short link slows to that rate, this much still arrives before the switch's lease expires.
constexpr size_t kMaxShortLinkBytes = size_t{128} << 10;
// A longer one needs the window of an update, or a lagging tenant would be slower than that.
constexpr Duration kMaxShortRoundTrip = 20ms;
constexpr size_t kMaxLongLinkBytes = size_t{256} << 10;
// A measurement with less than this part of the window in flight does not show that the link could carry more.
constexpr size_t kUsedWindowDivisor = 4;
constexpr Duration kDecayDelay = 1s;
// A third of 1 Mbit/s.
constexpr Duration kAllowanceTimePerByte = 25us;
constexpr size_t kMaxAllowanceBytes = kMaxQueueDelay / kAllowanceTimePerByte;

}  // namespace

void LinkWindow::AddBytes(size_t byte_count) {
  sent_offset_ += byte_count;
  allowance_ -= std::min(allowance_, byte_count);
}

void LinkWindow::AddFragment(Instant now, size_t byte_count) {
  sent_offset_ += byte_count;
  requests_.push_back({now, sent_offset_, GetInFlightByteCount(), true});
}

size_t LinkWindow::RefillAllowance(Instant now) {
  const Duration elapsed = now - std::clamp(std::exchange(refill_time_, now), now - kMaxQueueDelay, now);
  return allowance_ = std::min<size_t>(allowance_ + elapsed / kAllowanceTimePerByte, kMaxAllowanceBytes);
}

bool LinkWindow::NeedsAckRequest() const {
  return sent_offset_ >= (requests_.empty() ? acknowledged_offset_ : requests_.back().end_offset) + kBytesPerAckRequest;
}

void LinkWindow::SendAckRequest(Instant now, LinkTransport& transport, LinkId link) {
  requests_.push_back({now, sent_offset_, GetInFlightByteCount(), false});
  proto::ControlMessage message;
  message.mutable_fragment();
  transport.SendCord(link, absl::Cord(message.SerializeAsString()));
}

bool LinkWindow::HandleAck(Instant now) {
  if (requests_.empty()) return false;
  const AckRequest request = requests_.front();
  requests_.erase(requests_.begin());
  const size_t acknowledged_count = request.end_offset - std::exchange(acknowledged_offset_, request.end_offset);
  // Unlike the interval between acknowledgements, this does not overestimate the rate when several arrive together.
  const Duration round_trip = last_round_trip_ = std::max<Duration>(now - request.send_time, 1ms);
  const auto get_delivered_bytes = [&](Duration duration) {
    return static_cast<size_t>(static_cast<double>(request.in_flight_byte_count) * ToSeconds(duration) /
                               ToSeconds(round_trip));
  };
  const bool is_delayed = round_trip > base_round_trip_ + kMaxQueueDelay;
  const Duration max_transfer_time = kMaxTimePerByte * static_cast<int64_t>(request.in_flight_byte_count);
  base_round_trip_ = std::clamp(base_round_trip_, round_trip - max_transfer_time, round_trip);
  min_round_trip_ = std::max(std::min(min_round_trip_, round_trip), base_round_trip_);
  const size_t measured_size = get_delivered_bytes(base_round_trip_ + kMaxQueueDelay);
  const bool is_used = kUsedWindowDivisor * request.in_flight_byte_count >= size_;
  if (is_delayed) {
    size_ = std::clamp(measured_size, kMinFragmentBytes, size_);
  } else if (is_used) {
    // At most doubling, because a token bucket passes the first bytes at full speed.
    const size_t max_size = min_round_trip_ > kMaxShortRoundTrip ? kMaxLongLinkBytes : kMaxShortLinkBytes;
    size_ = std::min(std::max(size_, std::min(measured_size, size_ + acknowledged_count)), max_size);
  }
  if (is_delayed || is_used) burst_size_ = get_delivered_bytes(kMaxQueueDelay);
  if (is_used) next_decay_ = now + kDecayDelay;
  return request.is_fragment;
}

void LinkWindow::DecayIfUnused(Instant now, LinkTransport& transport, LinkId link) {
  if (now < next_decay_) return;
  next_decay_ = now + kDecayDelay;
  min_round_trip_ = Duration::max();  // The path may have become longer.
  if (size_ <= kInitialBytes) return;
  // What slow start delivers within kMaxQueueDelay.
  const double round_trip_count =
      ToSeconds(kMaxQueueDelay) / ToSeconds(std::max<Duration>(transport.GetRoundTripTime(link), 10ms));
  size_ = std::min(size_, static_cast<size_t>(kInitialBytes * std::exp2(round_trip_count)));
}

bool LinkWindow::IsOpen() const { return GetInFlightByteCount() + kFragmentShortfallBytes < size_; }

}  // namespace epochwall::replication
