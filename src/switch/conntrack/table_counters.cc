// Table's operations on pages of FlowCounters.
#include "switch/conntrack/table.h"

namespace epochwall::conntrack {
namespace {

// Counters must not take the memory that entries need.
constexpr size_t kMinSpareByteCount = 4 << 20;

}  // namespace

FlowCounters* Table::StartCounters(Slot slot, int64_t start_unix_ns) {
  static_assert(sizeof(CounterPage) <= PageStore::kPageSize && kCapacities[0] <= CounterPage().rows.size());
  PageNumber& counter_page = page_states_[slot >> kSlotBits].counter_page;
  if (counter_page == 0) {
    if (!pages_.HasSpareRoom(kMinSpareByteCount)) return nullptr;
    counter_page = pages_.AllocatePage(PageStore::kCounterTag);
    if (counter_page == 0) return nullptr;
    GetCounterPage(counter_page).entry_page = slot >> kSlotBits;
  }
  return &(*LocateCounters(slot) = {.start_unix_ns = start_unix_ns});
}

void Table::FreeCounterPage(PageNumber entry_page) {
  if (const PageNumber page = std::exchange(page_states_[entry_page].counter_page, 0)) pages_.FreePage(page);
}

void Table::AttachCounterPages() {
  for (PageNumber page = 0; page < pages_.page_count(); ++page) {
    if (pages_.GetTag(page) != PageStore::kCounterTag) continue;
    const PageNumber entry_page = GetCounterPage(page).entry_page;
    if (entry_page < pages_.page_count() && page_states_[entry_page].owner != nullptr &&
        page_states_[entry_page].counter_page == 0) {
      page_states_[entry_page].counter_page = page;
    } else {
      pages_.FreePage(page);
    }
  }
}

}  // namespace epochwall::conntrack
