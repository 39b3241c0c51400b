// The sequence numbers of one direction of a VM's TCP connection.
#pragma once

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
  void HandleDelivery(uint32_t sequence, uint32_t length) {
    if (sequence != next_sequence_) return;
    acknowledgement_ = sequence + length;
    next_sequence_ = acknowledgement_ + static_cast<uint32_t>(random_.DrawIndex(max_skipped_bytes_ + 1));
  }

  uint32_t initial_sequence() const { return initial_sequence_; }
  uint32_t next_sequence() const { return next_sequence_; }
  // What the receiver's segments carry.
  uint32_t acknowledgement() const { return acknowledgement_; }

 private:
  Random random_;
  uint32_t initial_sequence_;
  size_t max_skipped_bytes_;
  uint32_t next_sequence_ = initial_sequence_ + 1;
  uint32_t acknowledgement_ = initial_sequence_ + 1;
};

}  // namespace epochwall::simulator
