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

  // A SYN has the offset 0. As without TCP Fast Open, its payload is not acknowledged.
  void HandleDelivery(RealTime now, uint64_t offset, uint32_t length, bool is_fin) {
    if (offset != next_offset_) return;
    acknowledged_offset_ = offset + length + (is_fin ? 1 : 0);
    if (is_fin) max_skipped_bytes_ = 0;
    const auto line_rate_bytes =
        static_cast<size_t>(ToSeconds(now - std::exchange(advanced_at_, now)) * kBytesPerSecond);
    next_offset_ = acknowledged_offset_ + random_.DrawIndex(std::min(max_skipped_bytes_, line_rate_bytes) + 1);
  }

  void SetInitialSequence(uint32_t sequence) { initial_sequence_ = sequence; }
  uint32_t GetSequence(uint64_t offset) const { return static_cast<uint32_t>(initial_sequence_ + offset); }
  // What the receiver's segments carry.
  uint32_t GetAcknowledgement() const { return GetSequence(acknowledged_offset_); }
  uint64_t next_offset() const { return next_offset_; }

 private:
  static constexpr double kBytesPerSecond = 10e9 / 8;

  Random random_;
  uint32_t initial_sequence_;
  size_t max_skipped_bytes_;
  RealTime advanced_at_{};
  uint64_t next_offset_ = 1;
  uint64_t acknowledged_offset_ = 1;
};

}  // namespace epochwall::simulator
