// Recognizes the packets of a flow that has no entry, in bounded memory. No verdict depends on it.
#pragma once

#include "absl/container/flat_hash_set.h"
#include "common/clock.h"

namespace epochwall::datapath {

class RecentFlows {
 public:
  // Returns false if `hash` was added within kMinLifetime, and fewer than kMinCapacity others were added since.
  bool Add(Instant now, uint64_t hash) {
    if (now >= rotation_time_ || current_.size() >= kMinCapacity) {
      if (now >= rotation_time_ + kMinLifetime) current_.clear();
      previous_ = std::exchange(current_, {});
      rotation_time_ = now + kMinLifetime;
    }
    return current_.insert(hash).second && !previous_.contains(hash);
  }

 private:
  static constexpr size_t kMinCapacity = 3500;
  static constexpr Duration kMinLifetime = 60s;

  absl::flat_hash_set<uint64_t> current_;
  absl::flat_hash_set<uint64_t> previous_;
  Instant rotation_time_ = Instant::min();
};

}  // namespace epochwall::datapath
