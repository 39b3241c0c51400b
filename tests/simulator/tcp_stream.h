// The sequence numbers of one direction of a VM's TCP connection.
#pragma once

#include <utility>

#include "world.h"

namespace epochwall::simulator {

// A segment is retransmitted until it arrives. A bulk stream then skips up to 64 MiB, which stands for segments that
// are not simulated, so that an old copy of an entry is far behind and the numbers wrap within a run.
class TcpStream {
 public:
  explicit TcpStream(uint64_t seed)
      : random_(seed),
        initial_sequence_(static_cast<uint32_t>(random_.DrawNumber())),
        max_skipped_bytes_(random_.DrawChance(0.25) ? size_t{1} << (10 + random_.DrawIndex(17)) : 0) {}

  // For a segment without SYN. As without TCP Fast Open, a SYN's payload is not acknowledged.
  void HandleDelivery(RealTime now, uint32_t sequence, uint32_t length, bool is_fin) {
    if (sequence != next_sequence_) return;
    acknowledgement_ = sequence + length + (is_fin ? 1 : 0);
    if (is_fin) max_skipped_bytes_ = 0;
    const auto line_rate_bytes =
        static_cast<size_t>(ToSeconds(now - std::exchange(advanced_at_, now)) * kBytesPerSecond);
    const size_t skipped_bytes = random_.DrawIndex(std::min(max_skipped_bytes_, line_rate_bytes) + 1);
    next_sequence_ = acknowledgement_ + static_cast<uint32_t>(skipped_bytes);
  }

  uint32_t initial_sequence() const { return initial_sequence_; }
  uint32_t next_sequence() const { return next_sequence_; }
  // What the receiver's segments carry.
  uint32_t acknowledgement() const { return acknowledgement_; }

 private:
  static constexpr double kBytesPerSecond = 10e9 / 8;

  Random random_;
  uint32_t initial_sequence_;
  size_t max_skipped_bytes_;
  RealTime advanced_at_{};
  uint32_t next_sequence_ = initial_sequence_ + 1;
  uint32_t acknowledgement_ = initial_sequence_ + 1;
};

}  // namespace epochwall::simulator
