// Detects replays in the tunnel format of 0.3.0 after the upgrade. That format has no sequence numbers, and a switch
// that missed the raise still sends it, so each datagram is accepted once, by its tag.
#pragma once

#include <atomic>
#include <mutex>

#include "absl/container/flat_hash_set.h"
#include "common/clock.h"

namespace epochwall::packet {

// Thread-safe.
class PreviousFormatTags {
 public:
  // Equal packets can have equal tags, so none counts as a replay until every reachable switch has the raise.
  static constexpr Duration kGracePeriod = 2s;
  // Beyond this many, the format is refused. A sender abandons it at its first datagram from an upgraded peer.
  static constexpr size_t kMaxTagCount = 200'000;

  // The period counts from the next AdvanceTime, so it covers what was queued during a pause.
  void StartGracePeriod() { grace_end_.store(Instant::max()); }
  void AdvanceTime(Instant now) {
    Instant end = grace_end_.load(std::memory_order_relaxed);
    if (end == kNoGracePeriod) [[likely]]
      return;
    if (end == Instant::max()) grace_end_.compare_exchange_strong(end, now + kGracePeriod);
    if (now >= end) grace_end_.compare_exchange_strong(end, kNoGracePeriod);
  }

  // Returns false for a replay.
  bool AddTag(uint64_t tag) {
    if (grace_end_.load() != kNoGracePeriod) return true;
    const std::lock_guard lock(mutex_);
    return tags_.size() < kMaxTagCount && tags_.insert(tag).second;
  }

 private:
  static constexpr Instant kNoGracePeriod = Instant::min();

  std::atomic<Instant> grace_end_ = kNoGracePeriod;
  std::mutex mutex_;
  absl::flat_hash_set<uint64_t> tags_;
};

}  // namespace epochwall::packet
