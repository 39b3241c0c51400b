// A direct-mapped cache of a pure function from 32 bits to 32 bits.
//
// After an edit, many connections ask whether the same few ports' addresses are in a group. A cell holds key and value
// in one atomic word, so the const lookups that fill the cache stay safe on any number of threads. See
// journal/classifier.md.
#pragma once

#include <algorithm>
#include <atomic>
#include <cstdint>
#include <vector>

namespace epochwall::policy {

class LookupCache {
 public:
  // `cell_count` is at least 1, and is capped.
  explicit LookupCache(size_t cell_count) : cells_(std::min(cell_count, kMaxCellCount)) {}

  // Returns `compute()`, which must not be 0 and is not called if the value of `key` is cached.
  template <typename Function>
  uint32_t GetValue(uint32_t key, Function compute) const {
    std::atomic<uint64_t>& cell = cells_[static_cast<uint32_t>(key * kFibonacciMultiplier) * cells_.size() >> 32];
    const uint64_t content = cell.load(std::memory_order_relaxed);
    if (content >> 32 == key && content != 0) [[likely]]
      return content;
    const uint32_t value = compute();
    cell.store(uint64_t{key} << 32 | value, std::memory_order_relaxed);
    return value;
  }

 private:
  static constexpr size_t kMaxCellCount = 8192;  // 64 KiB, which takes about a microsecond to clear.
  static constexpr uint32_t kFibonacciMultiplier = 0x9e3779b1;

  mutable std::vector<std::atomic<uint64_t>> cells_;
};

}  // namespace epochwall::policy
