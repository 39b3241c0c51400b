#include "switch/conntrack/index.h"

#include <algorithm>
#include <bit>
#include <utility>

namespace epochwall::conntrack {
namespace {

// A shard doubles at three quarters full, so an entry costs 11 to 21 bytes.
bool IsOverloaded(size_t count, size_t capacity) { return count * 4 > capacity * 3; }

}  // namespace

void Index::Shard::Set(uint32_t position, Cell cell) {
  Bucket& bucket = buckets[(position & mask) / kBucketSize];
  bucket.hashes[position % kBucketSize] = cell.hash;
  bucket.slots[position % kBucketSize] = cell.slot;
}

void Index::Shard::Resize(size_t capacity) {
  const std::vector<Bucket> old_buckets = std::exchange(buckets, std::vector<Bucket>(capacity / kBucketSize));
  mask = capacity - 1;
  for (const Bucket& bucket : old_buckets) {
    for (size_t index = 0; index < kBucketSize && bucket.slots[index] != kNoSlot; ++index) {
      Place({bucket.hashes[index], bucket.slots[index]});
    }
  }
}

void Index::Shard::Place(Cell cell) {
  uint32_t position = GetHome(cell.hash);
  while (GetBucket(position).IsFull()) position += kBucketSize;
  Set(position + kBucketSize - std::ranges::count(GetBucket(position).slots, kNoSlot), cell);
}

void Index::Reserve(size_t entry_count) {
  const size_t capacity = std::bit_ceil(std::max<size_t>(entry_count / shards_.size() * 4 / 3, kBucketSize));
  for (Shard& shard : shards_) shard.Resize(capacity);
}

void Index::Insert(uint64_t hash, Slot slot) {
  Shard& shard = GetShard(hash);
  const size_t capacity = shard.buckets.size() * kBucketSize;
  if (IsOverloaded(++shard.count, capacity)) shard.Resize(capacity * 2);
  shard.Place({static_cast<uint32_t>(hash), slot});
}

void Index::Erase(uint64_t hash, Slot slot) {
  Shard& shard = GetShard(hash);
  const uint32_t mask = shard.mask;
  uint32_t hole = GetHome(hash);
  while (shard.Get(hole).slot != slot) ++hole;
  // Moves later cells of the run back, so that no tombstone is needed.
  for (uint32_t next = hole + 1; shard.Get(next).slot != kNoSlot; ++next) {
    const Cell cell = shard.Get(next);
    if (((next - GetHome(cell.hash)) & mask) >= next - hole) {
      shard.Set(hole, cell);
      hole = next;
    }
  }
  shard.Set(hole, {});
  --shard.count;
}

size_t Index::GetMemoryUsage() const {
  size_t byte_count = 0;
  for (const Shard& shard : shards_) byte_count += shard.buckets.size() * sizeof(Bucket);
  return byte_count;
}

}  // namespace epochwall::conntrack
