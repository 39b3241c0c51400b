// A hash map that grows in small steps. One table of a million entries would stop all edits for tens of milliseconds
// each time that it doubles.
#pragma once

#include <array>
#include <utility>

#include "absl/container/flat_hash_map.h"
#include "absl/hash/hash.h"

namespace epochwall::api {

template <typename Key, typename Value>
class ShardedMap {
 public:
  using Shard = absl::flat_hash_map<Key, Value>;

  Shard& GetShard(const Key& key) { return shards_[GetShardIndex(key)]; }
  const Shard& GetShard(const Key& key) const { return shards_[GetShardIndex(key)]; }
  // Returns null if `key` is absent.
  const Value* Find(const Key& key) const {
    const Shard& shard = GetShard(key);
    const auto entry = shard.find(key);
    return entry == shard.end() ? nullptr : &entry->second;
  }
  Value* Find(const Key& key) { return const_cast<Value*>(std::as_const(*this).Find(key)); }

 private:
  static constexpr int kShardBits = 8;

  // A shard uses the low bits of the same hash.
  static size_t GetShardIndex(const Key& key) { return absl::HashOf(key) >> (64 - kShardBits); }

  std::array<Shard, 1 << kShardBits> shards_;
};

}  // namespace epochwall::api
