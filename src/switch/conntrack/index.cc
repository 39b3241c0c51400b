#include "switch/conntrack/index.h"

#include <sys/mman.h>
#include <unistd.h>

#include <algorithm>
#include <cstdlib>
#include <span>
#include <utility>
#include <vector>

namespace epochwall::conntrack {
namespace {

constexpr size_t kHugePageSize = 2 << 20;

// malloc keeps the pages of a freed block unless it is at the end of the heap.
void ReleaseWholePages(void* start, size_t size) {
  const size_t page_size = getpagesize();
  if (std::align(page_size, page_size, start, size) != nullptr) madvise(start, size - size % page_size, MADV_DONTNEED);
}

// Zeroed and present. It consists of ordinary pages if the kernel has no huge one.
void* MapHugePage() {
  size_t size = 2 * kHugePageSize;
  void* const mapping = mmap(nullptr, size, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
  if (mapping == MAP_FAILED) throw std::bad_alloc();
  void* page = mapping;
  std::align(kHugePageSize, kHugePageSize, page, size);
  munmap(mapping, 2 * kHugePageSize - size);
  munmap(static_cast<char*>(page) + kHugePageSize, size - kHugePageSize);
  madvise(page, kHugePageSize, MADV_HUGEPAGE);
  for (size_t offset = 0; offset < kHugePageSize; offset += 4096) static_cast<volatile char*>(page)[offset] = 0;
  return page;
}

}  // namespace

uint32_t Index::Bucket::CountCells() const { return std::countr_zero(MatchValue(slots, kNoSlot) | 1U << kBucketSize); }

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

// The fault of a huge page can take tens of milliseconds, while the kernel compacts memory or a hypervisor backs it.
void Index::PrepareHugePage() {
  if (next_huge_page_.valid()) return;
  next_huge_page_ = std::async([] {
    return std::shared_ptr<Bucket[]>(static_cast<Bucket*>(MapHugePage()),
                                     [](Bucket* start) { munmap(start, kHugePageSize); });
  });
}

// In a large index nearly every lookup would miss the TLB. Shards resize at about the same time, so those that share a
// huge page soon free it together.
std::shared_ptr<Index::Bucket[]> Index::AllocateBuckets(size_t count, bool may_wait) {
  constexpr size_t kCapacity = kHugePageSize / sizeof(Bucket);
  const auto is_next_page_ready = [&] {
    return next_huge_page_.valid() && next_huge_page_.wait_for(std::chrono::seconds(0)) != std::future_status::timeout;
  };
  if (count < kCapacity / shards_.size() / 4 && is_next_page_ready()) next_huge_page_ = {};
  if (count < kCapacity / shards_.size() || count > kCapacity) return std::make_unique<Bucket[]>(count);
  std::shared_ptr<Bucket[]> page = huge_page_.lock();
  if (!page || used_huge_page_bucket_count_ + count > kCapacity) {
    PrepareHugePage();
    if (!may_wait && !is_next_page_ready()) return std::make_unique<Bucket[]>(count);
    huge_page_ = page = next_huge_page_.get();
    used_huge_page_bucket_count_ = 0;
    if (!may_wait) PrepareHugePage();
  }
  used_huge_page_bucket_count_ += count;
  return {page, page.get() + used_huge_page_bucket_count_ - count};
}

// To half full. A shard grows at three quarters full, so in a growing table an entry costs 11 to 16 bytes.
void Index::ResizeShard(Shard& shard, size_t cell_count, bool may_wait) {
  const uint32_t old_bucket_count = std::exchange(shard.bucket_count, 2 * cell_count / kBucketSize + 1);
  const auto old_buckets = std::exchange(shard.buckets, AllocateBuckets(shard.bucket_count, may_wait));
  // Counting a bucket's cells just after a store to it would stall on store forwarding.
  std::vector<uint8_t> cell_counts(shard.bucket_count);
  for (const Bucket& bucket : std::span(old_buckets.get(), old_bucket_count)) {
    for (uint32_t index = 0, count = bucket.CountCells(); index < count; ++index) {
      uint32_t position = shard.GetHome(bucket.hashes[index]);
      while (cell_counts[position] == kBucketSize) position = shard.GetNext(position);
      shard.buckets[position].hashes[cell_counts[position]] = bucket.hashes[index];
      shard.buckets[position].slots[cell_counts[position]++] = bucket.slots[index];
    }
  }
  if (shard.bucket_count < old_bucket_count) ReleaseWholePages(old_buckets.get(), old_bucket_count * sizeof(Bucket));
}

void Index::Shard::Place(Cell cell) {
  uint32_t position = GetHome(cell.hash);
  while (buckets[position].IsFull()) position = GetNext(position);
  buckets[position].Append(cell);
}

void Index::Reserve(size_t entry_count) {
  for (Shard& shard : shards_) ResizeShard(shard, entry_count / shards_.size(), /*may_wait=*/true);
}

void Index::Insert(uint64_t hash, Slot slot) {
  Shard& shard = GetShard(hash);
  if (++shard.count * 4 > shard.bucket_count * kBucketSize * 3) ResizeShard(shard, shard.count);
  shard.Place({static_cast<uint32_t>(hash), slot});
}

void Index::Erase(uint64_t hash, Slot slot) {
  Shard& shard = GetShard(hash);
  uint32_t position = shard.GetHome(hash);
  while (Bucket::MatchValue(shard.buckets[position].slots, slot) == 0) {
    // The search would never end. A restart rebuilds the index from the table.
    if (!shard.buckets[position].IsFull()) std::abort();
    position = shard.GetNext(position);
  }
  Bucket* hole = &shard.buckets[position];
  bool was_full = hole->IsFull();
  hole->Remove(std::countr_zero(Bucket::MatchValue(hole->slots, slot)));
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
  if (--shard.count + 2 < shard.bucket_count) ResizeShard(shard, shard.count);
}

size_t Index::GetMemoryUsage() const {
  size_t byte_count = 0;
  for (const Shard& shard : shards_) byte_count += shard.bucket_count * sizeof(Bucket);
  return byte_count;
}

}  // namespace epochwall::conntrack
