// The keys for which packets wait during a restore, numbered in order of arrival. Each stream asks for them in that
// order.
#pragma once

#include <deque>
#include <optional>

#include "absl/container/flat_hash_map.h"
#include "switch/conntrack/key.h"

namespace epochwall::replica {

class LookupQueue {
 public:
  // Returns false if the key is present. Past the capacity the oldest is forgotten, and a packet adds it again.
  bool Add(const conntrack::Key& key) {
    if (!numbers_.try_emplace(key, GetEnd()).second) return false;
    keys_.push_back(key);
    if (keys_.size() > kCapacity) {
      numbers_.erase(keys_.front());
      keys_.pop_front();
      ++begin_;
    }
    return true;
  }
  std::optional<uint64_t> FindNumber(const conntrack::Key& key) const {
    const auto found = numbers_.find(key);
    return found == numbers_.end() ? std::nullopt : std::optional(found->second);
  }
  const conntrack::Key& GetKey(uint64_t number) const { return keys_[number - begin_]; }
  uint64_t begin() const { return begin_; }
  uint64_t GetEnd() const { return begin_ + keys_.size(); }

 private:
  static constexpr size_t kCapacity = 1 << 15;

  std::deque<conntrack::Key> keys_;
  absl::flat_hash_map<conntrack::Key, uint64_t> numbers_;
  uint64_t begin_ = 0;
};

}  // namespace epochwall::replica
