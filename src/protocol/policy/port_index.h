// All held ports by number, in shards, so that growing the table never rehashes more than a small part at once.
#pragma once

#include <array>

#include "absl/container/flat_hash_map.h"
#include "protocol/policy/model.h"

namespace epochwall::policy {

class PortIndex {
 public:
  const Port* Find(PortId id) const {
    const Shard& shard = shards_[GetShardIndex(id)];
    const auto found = shard.find(id);
    return found == shard.end() ? nullptr : found->second;
  }
  size_t size() const { return size_; }

  // A null `port` erases.
  void Assign(PortId id, const Port* port) {
    Shard& shard = shards_[GetShardIndex(id)];
    size_ -= shard.size();
    if (port) {
      shard[id] = port;
    } else {
      shard.erase(id);
    }
    size_ += shard.size();
  }

 private:
  using Shard = absl::flat_hash_map<PortId, const Port*>;
  static constexpr int kShardBits = 6;

  static size_t GetShardIndex(PortId id) { return ToNumber(id) * kFibonacciMultiplier >> (64 - kShardBits); }

  std::array<Shard, 1 << kShardBits> shards_;
  size_t size_ = 0;
};

}  // namespace epochwall::policy
