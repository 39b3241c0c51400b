// The memory that nearly every wake-up of a thread reads, for the EventLoop to prefetch.
//
// After a sleep of milliseconds on a shared core, each first access misses the caches and the TLB. One after another,
// 64 of them take 26 us in a virtual machine; together, 3 us. See journal/wake-ups.md.
//
// Nothing is ever read through the list, so an outdated or missing address costs only time.
#pragma once

#include <algorithm>
#include <cstdint>
#include <cstring>
#include <span>
#include <vector>

namespace epochwall {

// Not __builtin_prefetch: GCC deletes a call to a function whose only effect is that builtin.
inline void PrefetchLine(const void* address) { asm volatile("prefetcht0 (%0)" : : "r"(address)); }

class PrefetchList {
 public:
  static constexpr size_t kLineSize = 64;

  void AddBytes(const void* start, size_t size) {
    if (start == nullptr || size == 0) return;
    const auto* const bytes = static_cast<const char*>(start);
    for (const char* line = bytes - reinterpret_cast<uintptr_t>(start) % kLineSize; line < bytes + size;
         line += kLineSize) {
      lines_.push_back(line);
    }
  }
  void AddObjects(const auto&... objects) { (AddBytes(static_cast<const void*>(&objects), sizeof objects), ...); }
  // These two members of one object, and those between them.
  void AddMembers(const auto& first, const auto& last) {
    AddBytes(static_cast<const void*>(&first),
             reinterpret_cast<uintptr_t>(&last + 1) - reinterpret_cast<uintptr_t>(&first));
  }
  // The start of each one's storage, also if it is empty now.
  void AddBuffers(const auto&... containers) {
    (AddBytes(static_cast<const void*>(containers.data()), kLineSize / 2), ...);
  }
  void AddVirtualTable(const auto& object) {
    const void* table = nullptr;
    std::memcpy(static_cast<void*>(&table), static_cast<const void*>(&object), sizeof table);
    AddBytes(&object, sizeof table);
    AddBytes(table, kLineSize);
  }

  // Also brings together the lines of one page, which share a page walk.
  void RemoveDuplicates() {
    std::ranges::sort(lines_);
    lines_.erase(std::ranges::unique(lines_).begin(), lines_.end());
  }

  std::span<const void* const> lines() const { return lines_; }

 private:
  std::vector<const void*> lines_;
};

}  // namespace epochwall
