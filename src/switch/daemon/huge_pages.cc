#include "switch/daemon/huge_pages.h"

#include <sys/mman.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <cstdint>
#include <cstdlib>
#include <fstream>
#include <string>
#include <utility>
#include <vector>

// The linker defines these.
extern "C" char __executable_start[], etext[];  // NOLINT

namespace epochwall::vswitch {
namespace {

// MADV_COLLAPSE, which Debian 12's C library lacks.
constexpr int kCollapseAdvice = 25;
constexpr size_t kHugePageSize = size_t{2} << 20;
// What follows is mostly large tables and policies, whose freed parts should not be made resident again.
constexpr size_t kAlignedHeapSize = 2 * kHugePageSize;
// Below malloc's threshold for a mapping of its own.
constexpr size_t kBlockSize = 64 << 10;

uintptr_t heap_start = 0;

uintptr_t GetAddress(const void* pointer) { return reinterpret_cast<uintptr_t>(pointer); }
uintptr_t RoundUp(uintptr_t address) { return (address + kHugePageSize - 1) / kHugePageSize * kHugePageSize; }

void* ToPointer(uintptr_t address) { return reinterpret_cast<void*>(address); }  // NOLINT(performance-no-int-to-ptr)

void CollapsePage(uintptr_t page) { madvise(ToPointer(page), kHugePageSize, kCollapseAdvice); }

// An idle switch should not grow by a page that it hardly uses.
bool IsQuarterResident(uintptr_t page) {
  std::vector<unsigned char> states(kHugePageSize / getpagesize());
  return mincore(ToPointer(page), kHugePageSize, states.data()) == 0 &&
         std::ranges::count_if(states, [](unsigned char state) { return (state & 1) != 0; }) >= std::ssize(states) / 4;
}

// MADV_COLLAPSE would ignore the setting.
bool AreHugePagesEnabled() {
  std::string setting;
  std::getline(std::ifstream("/sys/kernel/mm/transparent_hugepage/enabled"), setting);
  return !setting.empty() && !setting.ends_with("[never]");
}

}  // namespace

// The blocks before the aligned range stay allocated and untouched. The one after it keeps the heap from shrinking.
void AlignHeap() {
  static std::array<void*, (kHugePageSize + kAlignedHeapSize) / kBlockSize + 8> blocks;
  const uintptr_t start = RoundUp(GetAddress(sbrk(0)));
  const uintptr_t end = start + kAlignedHeapSize;
  for (void*& block : blocks) {
    block = std::malloc(kBlockSize);
    if (GetAddress(block) >= end) break;
  }
  for (void*& block : blocks) {
    if (GetAddress(block) >= start && GetAddress(block) < end) std::free(std::exchange(block, nullptr));
  }
  if (GetAddress(sbrk(0)) >= end) heap_start = start;  // Another allocator may not use the heap.
}

void CollapseHugePages() {
  if (!AreHugePagesEnabled()) return;
  // The first segment has no code.
  for (uintptr_t page = RoundUp(GetAddress(__executable_start) + 1); page + kHugePageSize <= GetAddress(etext);
       page += kHugePageSize) {
    CollapsePage(page);
  }
  for (uintptr_t page = heap_start; page != 0 && page < heap_start + kAlignedHeapSize; page += kHugePageSize) {
    if (IsQuarterResident(page)) CollapsePage(page);
  }
}

}  // namespace epochwall::vswitch
