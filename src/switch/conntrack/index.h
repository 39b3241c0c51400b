// Maps key hashes to slots, by linear probing from the start of a cache line. That line nearly always holds the hash,
// and its eight cells are compared at once, so a lookup costs one miss and no mispredicted branch.
//
// The index is private memory, rebuilt at start, so it needs no crash consistency and its secret is new each time.
// A cell keeps 32 bits of hash, so neither a mismatch nor growth touches an entry. Shards resize one at a time, which
// bounds the pause to 1/128 of a full rehash.
#pragma once

#include <emmintrin.h>

#include <array>
#include <bit>
#include <cstdint>
#include <future>
#include <memory>

#include "common/prefetch_list.h"
#include "switch/conntrack/entry.h"

namespace epochwall::conntrack {
// Also takes the line from other cores' caches, which a later store would otherwise wait for.
inline void PrefetchLineForWrite(const void* address) { asm volatile("prefetchw (%0)" : : "r"(address)); }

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
    for (uint32_t position = shard.GetHome(hash);; position = shard.GetNext(position)) {
      const Bucket& bucket = shard.buckets[position];
      for (unsigned cells = bucket.MatchHash(hash); cells != 0; cells &= cells - 1) {
        const Slot slot = bucket.slots[std::countr_zero(cells)];
        if (slot == kNoSlot || matches(slot)) return slot;
      }
      if (!bucket.IsFull()) return kNoSlot;
    }
  }
  // Returns a slot with this hash, or kNoSlot if there is none.
  Slot FindCandidate(uint64_t hash) const {
    return Find(hash, [](Slot) { return true; });
  }
  void Prefetch(uint64_t hash) const {
    const Shard& shard = GetShard(hash);
    PrefetchLine(&shard.buckets[shard.GetHome(hash)]);
  }

  size_t GetMemoryUsage() const;

 private:
  static constexpr int kShardBits = 7;
  static constexpr uint32_t kBucketSize = 8;

  struct Cell {
    uint32_t hash = 0;
    Slot slot = kNoSlot;
  };
  struct alignas(64) Bucket {
    // One bit for each cell that has `hash`. Free cells follow the used ones, and match a `hash` of 0.
    unsigned MatchHash(uint32_t hash) const { return MatchValue(hashes, hash); }
    static unsigned MatchValue(const std::array<uint32_t, kBucketSize>& column, uint32_t value) {
      const __m128i expected = _mm_set1_epi32(static_cast<int>(value));
      const auto* halves = reinterpret_cast<const __m128i*>(column.data());
      const __m128i equal = _mm_packs_epi32(_mm_cmpeq_epi32(halves[0], expected), _mm_cmpeq_epi32(halves[1], expected));
      return _mm_movemask_epi8(_mm_packs_epi16(equal, _mm_setzero_si128()));
    }
    bool IsFull() const { return slots.back() != kNoSlot; }
    uint32_t CountCells() const;
    void Append(Cell cell);
    Cell Remove(uint32_t index);

    std::array<uint32_t, kBucketSize> hashes{};
    std::array<Slot, kBucketSize> slots{};
  };
  struct Shard {
    uint32_t GetHome(uint32_t hash) const { return uint64_t{hash} * bucket_count >> 32; }
    uint32_t GetNext(uint32_t position) const { return position + 1 == bucket_count ? 0 : position + 1; }
    void Place(Cell cell);

    std::shared_ptr<Bucket[]> buckets;
    uint32_t bucket_count = 0;
    uint32_t count = 0;
  };

  const Shard& GetShard(uint64_t hash) const { return shards_[hash >> (64 - kShardBits)]; }
  Shard& GetShard(uint64_t hash) { return shards_[hash >> (64 - kShardBits)]; }
  void ResizeShard(Shard& shard, size_t cell_count, bool may_wait = false);
  std::shared_ptr<Bucket[]> AllocateBuckets(size_t count, bool may_wait);
  void PrepareHugePage();

  std::array<Shard, 1 << kShardBits> shards_;
  std::weak_ptr<Bucket[]> huge_page_;  // From which large shards are allocated.
  size_t used_huge_page_bucket_count_ = 0;
  std::future<std::shared_ptr<Bucket[]>> next_huge_page_;
};

}  // namespace epochwall::conntrack
