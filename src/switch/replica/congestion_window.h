// Congestion control for the requests to one holder. See journal/replication-congestion.md.
//
// As in TCP, a window limits the bytes in flight, repetitions included, and a loss halves it. The switches of a machine
// share its interface, so the window must be able to fall to one datagram in a round trip.
//
// Random losses and a busy holder shrink it too. That may delay fills and refills, but must not delay new changes,
// which a wipe would lose, or a restore, for which packets wait. So restores are exempt, and changes are unless most
// attempts time out.
#pragma once

#include <array>

#include "common/clock.h"
#include "switch/replica/messages.h"

namespace epochwall::replica {

class CongestionWindow {
 public:
  static constexpr size_t kMinSize = packet::kMaxMessageBodySize;
  static constexpr size_t kInitialSize = 24 * kMinSize;

  // All links share `min_round_trip`, because one that is added during congestion never sees an empty queue.
  CongestionWindow(size_t size, Duration& min_round_trip) : size_(size), min_round_trip_(min_round_trip) {}

  bool HasRoom(Instant now) const { return in_flight_size_ < size_ + (now == send_time_ ? kMinSize : 0); }
  // In full datagrams, and at least one.
  size_t CountAllowedDatagrams() const;
  // Returns the cost, for RemoveInFlight. A network's limit is often in datagrams, and the requests of one instant
  // share them. So the first of those costs a datagram more, and the others may fill it.
  size_t AddInFlight(Instant now, size_t byte_count);
  void RemoveInFlight(size_t byte_count) { in_flight_size_ -= byte_count; }

  // For the answer to a request that was sent once, at `send_time`.
  void AddRoundTrip(Instant send_time, Instant answer_time);
  void RecordDelivery(size_t byte_count);
  // Does nothing for a request that was sent before the previous reduction.
  void Reduce(Instant now, Instant request_time);

  // For any attempt, also an exempt one.
  void RecordAttempt(bool has_timed_out);

  // Behind a long queue, requests leave in one batch for each such interval, so that they share datagrams. It is zero
  // otherwise. Each value divides the larger ones, so that the batches of all links share a wake-up.
  Duration GetBatchInterval() const;
  // Returns false if the interval that ends at `interval_end` has had its batch.
  bool TryJoinBatch(Instant now, Instant interval_end);

  bool HasFrequentLoss() const;
  bool HasHeavyLoss() const;
  bool HasLongQueue() const;
  // The queue takes lease::kSlowRoundTrip or more.
  bool IsSlow() const;
  Duration GetRoundTrip() const;
  // For timeouts. Unlike GetRoundTrip, it includes delays that only some requests have.
  Duration GetMedianRoundTrip() const;
  bool HasQueueingDelay() const;
  size_t size() const { return size_; }

 private:
  size_t size_;
  size_t in_flight_size_ = 0;
  Instant send_time_ = Instant::min();
  Instant reduction_time_ = Instant::min();
  double timeout_share_ = 0;               // A moving average.
  Instant batch_time_ = Instant::min();    // Of the last request that joined one.
  std::array<Duration, 3> round_trips_{};  // A pause lengthens single samples, so their minimum is used.
  Instant sample_send_time_ = Instant::min();
  Instant sample_answer_time_ = Instant::min();
  Duration& min_round_trip_;
};

}  // namespace epochwall::replica
