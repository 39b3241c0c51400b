// Maps key hashes to slots, by linear probing.
//
// The index is private memory, rebuilt at start, so it needs no crash consistency and its secret is new each time.
// A cell keeps 32 bits of hash, so neither a mismatch nor growth touches an entry. Shards grow one at a time, which
// bounds the pause to 1/128 of a full rehash.
#pragma once

#include <array>
#include <cstdint>
#include <vector>

#include "conntrack/entry.h"

namespace epochwall::conntrack {

// Not __builtin_prefetch: GCC deletes a call to a function whose only effect is that builtin.
inline void PrefetchLine(const void* address) { asm volatile("prefetcht0 (%0)" : : "r"(address)); }

class Index {
 public:
  Index() { Reserve(0); }

  // Only for an empty index.
  void Reserve(size_t entry_count);
  void Insert(uint64_t hash, Slot slot);
  // `slot` must be present.
  void Erase(uint64_t hash, Slot slot);

  // Returns the first slot with this hash that `matches`, or kNoSlot.
  template <typename Predicate>
  Slot Find(uint64_t hash, Predicate matches) const {
    const Shard& shard = GetShard(hash);
    for (uint32_t position = hash;; ++position) {
      const Cell& cell = shard.cells[position & shard.mask];
      if (cell.slot == kNoSlot || (cell.hash == static_cast<uint32_t>(hash) && matches(cell.slot))) return cell.slot;
    }
  }
  void Prefetch(uint64_t hash) const {
    const Shard& shard = GetShard(hash);
    PrefetchLine(&shard.cells[hash & shard.mask]);
  }

  size_t GetMemoryUsage() const;

 private:
  static constexpr int kShardBits = 7;

  struct Cell {
    uint32_t hash = 0;
    Slot slot = kNoSlot;
  };
  struct Shard {
    void Resize(size_t capacity);
    void Place(Cell cell);

    std::vector<Cell> cells;
    uint32_t mask = 0;
    uint32_t count = 0;
  };

  const Shard& GetShard(uint64_t hash) const { return shards_[hash >> (64 - kShardBits)]; }
  Shard& GetShard(uint64_t hash) { return shards_[hash >> (64 - kShardBits)]; }

  std::array<Shard, 1 << kShardBits> shards_;
};

}  // namespace epochwall::conntrack
