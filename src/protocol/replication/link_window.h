// Bounds the bulk bytes that are in flight on one direction of a control link, so that a lease request or grant waits
// behind them for about kMaxQueueDelay.
//
// The peer acknowledges each Fragment, and an empty one requests an acknowledgement of other bytes. Each of those
// measures the link's rate, and the window is what that rate delivers in an unloaded round trip plus kMaxQueueDelay. It
// therefore grows by at most kMaxQueueDelay of data in a round trip: quickly on a short link, and on a long one so
// slowly that it never overruns the link or TCP's congestion window by more. See journal/control-link-windows.md.
#pragma once

#include <cstdint>
#include <vector>

#include "protocol/replication/link.h"

namespace epochwall::replication {

// At a round trip of 1 s, the two directions together may add 500 ms before a lease lapses.
inline constexpr Duration kMaxQueueDelay = 200ms;
inline constexpr size_t kMinFragmentBytes = size_t{8} << 10;

class LinkWindow {
 public:
  static constexpr size_t kInitialBytes = 2 * kMinFragmentBytes;

  void AddBytes(size_t byte_count);
  // The same for a fragment, which the peer acknowledges.
  void AddFragment(Instant now, size_t byte_count);
  bool NeedsAckRequest() const;
  void SendAckRequest(Instant now, LinkTransport& transport, LinkId link);
  // Returns whether it acknowledges a fragment of AddFragment.
  bool HandleAck(Instant now);
  // TCP shrinks a congestion window that is not used. Call before the window is read for new bytes.
  void DecayIfUnused(Instant now, LinkTransport& transport, LinkId link);

  // What AddBytes may add even to a full window, at a rate that any supported link carries. On a long link the window
  // opens slowly, and ordinary edits must not wait for that.
  size_t RefillAllowance(Instant now);

  size_t GetInFlightByteCount() const { return sent_offset_ - acknowledged_offset_; }
  bool IsOpen() const;
  size_t size() const { return size_; }
  // What the measured rate delivers within kMaxQueueDelay.
  size_t burst_size() const { return burst_size_; }
  Duration last_round_trip() const { return last_round_trip_; }
  // The last round trip, or the age of the oldest unacknowledged request if that is longer.
  Duration GetAckDelay(Instant now) const {
    return requests_.empty() ? last_round_trip_ : std::max(last_round_trip_, now - requests_.front().send_time);
  }

 private:
  struct AckRequest {
    Instant send_time;
    uint64_t end_offset;
    size_t in_flight_byte_count;
    bool is_fragment;
  };

  std::vector<AckRequest> requests_;  // Oldest first.
  uint64_t sent_offset_ = 0;
  uint64_t acknowledged_offset_ = 0;
  size_t size_ = kInitialBytes;
  size_t burst_size_ = 24'000;  // 1 Mbit/s.
  Duration last_round_trip_{};
  // Bounds of the unloaded round trip.
  Duration base_round_trip_{};
  Duration min_round_trip_ = Duration::max();
  size_t allowance_ = 0;
  Instant refill_time_ = Instant::min();
  Instant next_decay_ = Instant::min();
};

}  // namespace epochwall::replication
