#include "switch/conntrack/index.h"

#include <sys/mman.h>
#include <unistd.h>

#include <algorithm>
#include <span>
#include <utility>

namespace epochwall::conntrack {
namespace {

// malloc keeps the pages of a freed block unless it is at the end of the heap.
void ReleaseWholePages(void* start, size_t size) {
  const size_t page_size = getpagesize();
  if (std::align(page_size, page_size, start, size) != nullptr) madvise(start, size - size % page_size, MADV_DONTNEED);
}

}  // namespace

uint32_t Index::Bucket::CountCells() const { return kBucketSize - std::ranges::count(slots, kNoSlot); }

void Index::Bucket::Append(Cell cell) {
  const uint32_t index = CountCells();
  hashes[index] = cell.hash;
  slots[index] = cell.slot;
}

Index::Cell Index::Bucket::Remove(uint32_t index) {
  const uint32_t last = CountCells() - 1;
  std::swap(hashes[index], hashes[last]);
  std::swap(slots[index], slots[last]);
  return {std::exchange(hashes[last], 0), std::exchange(slots[last], kNoSlot)};
}

// To half full. A shard grows at three quarters full, so in a growing table an entry costs 11 to 16 bytes.
void Index::Shard::Resize(size_t cell_count) {
  const uint32_t old_bucket_count = std::exchange(bucket_count, 2 * cell_count / kBucketSize + 1);
  const auto old_buckets = std::exchange(buckets, std::make_unique<Bucket[]>(bucket_count));
  for (const Bucket& bucket : std::span(old_buckets.get(), old_bucket_count)) {
    for (size_t index = 0; index < kBucketSize && bucket.slots[index] != kNoSlot; ++index) {
      Place({bucket.hashes[index], bucket.slots[index]});
    }
  }
  if (bucket_count < old_bucket_count) ReleaseWholePages(old_buckets.get(), old_bucket_count * sizeof(Bucket));
}

void Index::Shard::Place(Cell cell) {
  uint32_t position = GetHome(cell.hash);
  while (buckets[position].IsFull()) position = GetNext(position);
  buckets[position].Append(cell);
}

void Index::Reserve(size_t entry_count) {
  for (Shard& shard : shards_) shard.Resize(entry_count / shards_.size());
}

void Index::Insert(uint64_t hash, Slot slot) {
  Shard& shard = GetShard(hash);
  if (++shard.count * 4 > shard.bucket_count * kBucketSize * 3) shard.Resize(shard.count);
  shard.Place({static_cast<uint32_t>(hash), slot});
}

void Index::Erase(uint64_t hash, Slot slot) {
  Shard& shard = GetShard(hash);
  uint32_t position = shard.GetHome(hash);
  while (std::ranges::count(shard.buckets[position].slots, slot) == 0) position = shard.GetNext(position);
  Bucket* hole = &shard.buckets[position];
  bool was_full = hole->IsFull();
  hole->Remove(std::ranges::find(hole->slots, slot) - hole->slots.begin());
  // A lookup stops at a bucket with room, so a cell that overflowed past the hole must move back into it.
  for (uint32_t hole_distance = 1; was_full; ++hole_distance) {
    position = shard.GetNext(position);
    Bucket& bucket = shard.buckets[position];
    was_full = bucket.IsFull();
    for (uint32_t index = 0; index < kBucketSize && bucket.slots[index] != kNoSlot; ++index) {
      const uint32_t home = shard.GetHome(bucket.hashes[index]);
      if (position - home + (position < home ? shard.bucket_count : 0) < hole_distance) continue;
      std::exchange(hole, &bucket)->Append(bucket.Remove(index));
      hole_distance = 0;
      break;
    }
  }
  if (--shard.count + 2 < shard.bucket_count) shard.Resize(shard.count);
}

size_t Index::GetMemoryUsage() const {
  size_t byte_count = 0;
  for (const Shard& shard : shards_) byte_count += shard.bucket_count * sizeof(Bucket);
  return byte_count;
}

}  // namespace epochwall::conntrack
