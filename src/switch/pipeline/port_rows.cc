#include "switch/pipeline/port_rows.h"

#include <utility>

namespace epochwall::datapath {
namespace {

using conntrack::PageNumber;
using conntrack::PageStore;

// No tenant may take the entries' memory with these pages.
constexpr size_t kMaxPageCount = 2048;
constexpr size_t kStorageDivisor = 16;

}  // namespace

PortPagePool::PortPagePool(PageStore& store)
    : store_(store), max_page_count_(std::min(kMaxPageCount, store.GetMaxPageCount() / kStorageDivisor)) {
  for (PageNumber number = 0; number < store.page_count(); ++number) {
    if (store.GetTag(number) != PageStore::kPortRowTag) continue;
    auto* const page = reinterpret_cast<PortPage*>(store.GetPage(number));
    page->number = number;  // The previous process may have been killed in AllocatePage.
    inherited_pages_[page->owner].push_back(page);
    ++page_count_;
  }
}

bool PortPagePool::HasInheritedPages(const PortPage::Owner& owner) const {
  const std::lock_guard lock(mutex_);
  return inherited_pages_.contains(owner);
}

std::vector<PortPage*> PortPagePool::TakeInheritedPages(const PortPage::Owner& owner) {
  const std::lock_guard lock(mutex_);
  const auto found = inherited_pages_.extract(owner);
  return found ? std::move(found.mapped()) : std::vector<PortPage*>();
}

void PortPagePool::FreeInheritedPages() {
  std::unique_lock lock(mutex_);
  const auto inherited_pages = std::exchange(inherited_pages_, {});
  lock.unlock();
  for (const auto& [owner, pages] : inherited_pages) {
    for (PortPage* page : pages) FreePage(page);
  }
}

PortPage* PortPagePool::AllocatePage(const PortPage::Owner& owner) {
  const std::lock_guard lock(mutex_);
  const PageNumber number = page_count_ < max_page_count_ ? store_.AllocatePage(PageStore::kPortRowTag) : 0;
  if (number == 0) return new PortPage{owner};
  ++page_count_;
  return new (store_.GetPage(number)) PortPage{.owner = owner, .number = number};
}

void PortPagePool::FreePage(PortPage* page) {
  if (page->number == 0) {
    delete page;
  } else if (!retains_pages_) {
    store_.FreePage(page->number);
    const std::lock_guard lock(mutex_);
    --page_count_;
  }
}

}  // namespace epochwall::datapath
