// How far a TCP flow has advanced, and the limit of docs/guarantees.md on how far behind a copy of its entry may be.
#pragma once

#include <algorithm>
#include <array>
#include <vector>

#include "world.h"

namespace epochwall::simulator {

class TcpProgress {
 public:
  // In bytes since each end's initial sequence number; the initiator's first.
  using Offsets = std::array<uint64_t, 2>;

  void RecordSend(size_t sender, uint64_t offset) { sent_offsets_[sender] = offset; }
  void RecordDelivery(RealTime now, size_t sender, uint64_t offset, uint64_t next_offset) {
    Snapshot snapshot = snapshots_.back();
    snapshot.time = now;
    snapshot.offsets[sender] = std::max(snapshot.offsets[sender], offset);
    snapshot.has_reply |= sender == 1;
    snapshots_.push_back(snapshot);
    next_offsets_[sender] = next_offset;
  }

  // Whether a copy of one end that has seen the segments delivered until `time` stands for the next ones.
  bool IsCopyUsable(RealTime time, size_t copy_end) const {
    const Snapshot& copy = *std::prev(std::ranges::upper_bound(snapshots_, time, {}, &Snapshot::time));
    const auto is_within = [&](size_t end, uint64_t limit) { return next_offsets_[end] - copy.offsets[end] < limit; };
    const auto has_moved = [&](size_t end) { return copy.offsets[end] >= kBlockSize; };
    if (!copy.has_reply) return is_within(0, kNearBytes);
    for (const size_t end : {0, 1}) {
      if (is_within(end, kNearBytes) && (has_moved(1 - end) || is_within(1 - end, kMaxLagBytes))) return true;
    }
    // A segment moves its sender's entry even if it is lost, and the other end's acknowledgements are then behind.
    if (sent_offsets_[copy_end] > snapshots_.back().offsets[copy_end] + kMaxBehindBytes) return false;
    return has_moved(0) && has_moved(1) && is_within(0, kMaxLagBytes) && is_within(1, kMaxLagBytes);
  }

 private:
  static constexpr uint64_t kBlockSize = 64 << 10;
  static constexpr uint64_t kNearBytes = 256 << 10;
  static constexpr uint64_t kMaxBehindBytes = 16 << 20;
  static constexpr uint64_t kMaxLagBytes = 128 << 20;

  struct Snapshot {
    RealTime time = RealTime::min();
    Offsets offsets{};
    bool has_reply = false;
  };

  std::vector<Snapshot> snapshots_{Snapshot{}};
  Offsets sent_offsets_{};
  Offsets next_offsets_{};
};

}  // namespace epochwall::simulator
