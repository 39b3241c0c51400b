// All held ports by number, in shards, so that growing the table never rehashes more than a small part at once.
// Copies share the shards that neither has changed.
#pragma once

#include <array>
#include <bitset>
#include <memory>

#include "absl/container/flat_hash_map.h"
#include "protocol/policy/model.h"

namespace epochwall::policy {

class PortIndex {
 public:
  PortIndex() { shards_.fill(std::make_shared<Shard>()); }

  const Port* Find(PortId id) const {
    const Shard& shard = *shards_[GetShardIndex(id)];
    const auto found = shard.find(id);
    return found == shard.end() ? nullptr : found->second;
  }
  size_t size() const { return size_; }

  // Must precede a copy.
  void MarkShared() const { shared_shards_.set(); }
  // A null `port` erases.
  void Assign(PortId id, const Port* port) {
    const size_t index = GetShardIndex(id);
    if (shared_shards_[index]) shards_[index] = std::make_shared<Shard>(*shards_[index]);
    shared_shards_.reset(index);
    Shard& shard = *shards_[index];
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

  std::array<std::shared_ptr<Shard>, 1 << kShardBits> shards_;
  mutable std::bitset<1 << kShardBits> shared_shards_{UINT64_MAX};
  size_t size_ = 0;
};

}  // namespace epochwall::policy
