#include "conntrack/index.h"

#include <algorithm>
#include <bit>
#include <utility>

namespace epochwall::conntrack {
namespace {

// A shard doubles at three quarters full, so an entry costs 11 to 21 bytes.
bool IsOverloaded(size_t count, size_t capacity) { return count * 4 > capacity * 3; }

}  // namespace

void Index::Shard::Resize(size_t capacity) {
  const std::vector<Cell> old_cells = std::exchange(cells, std::vector<Cell>(capacity));
  mask = capacity - 1;
  for (const Cell& cell : old_cells) {
    if (cell.slot != kNoSlot) Place(cell);
  }
}

void Index::Shard::Place(Cell cell) {
  uint32_t position = cell.hash;
  while (cells[position & mask].slot != kNoSlot) ++position;
  cells[position & mask] = cell;
}

void Index::Reserve(size_t entry_count) {
  const size_t capacity = std::bit_ceil(std::max<size_t>(entry_count / shards_.size() * 4 / 3, 4));
  for (Shard& shard : shards_) shard.Resize(capacity);
}

void Index::Insert(uint64_t hash, Slot slot) {
  Shard& shard = GetShard(hash);
  if (IsOverloaded(++shard.count, shard.cells.size())) shard.Resize(shard.cells.size() * 2);
  shard.Place({static_cast<uint32_t>(hash), slot});
}

void Index::Erase(uint64_t hash, Slot slot) {
  Shard& shard = GetShard(hash);
  const uint32_t mask = shard.mask;
  uint32_t hole = hash;
  while (shard.cells[hole & mask].slot != slot) ++hole;
  // Moves later cells of the run back, so that no tombstone is needed.
  for (uint32_t next = hole + 1; shard.cells[next & mask].slot != kNoSlot; ++next) {
    const Cell& cell = shard.cells[next & mask];
    if (((next - cell.hash) & mask) >= next - hole) {
      shard.cells[hole & mask] = cell;
      hole = next;
    }
  }
  shard.cells[hole & mask] = {};
  --shard.count;
}

size_t Index::GetMemoryUsage() const {
  size_t byte_count = 0;
  for (const Shard& shard : shards_) byte_count += shard.cells.size() * sizeof(Cell);
  return byte_count;
}

}  // namespace epochwall::conntrack
