#include "switch/packet/replay_windows.h"

#include <algorithm>
#include <vector>

namespace epochwall::packet {

std::shared_ptr<ReplayWindows::Page> ReplayWindows::FindOrAddPage(const SessionName& session, uint32_t page_index) {
  const std::lock_guard lock(mutex_);
  if (windows_.size() >= eviction_size_) EvictIdleWindows();
  Window& window = windows_[session];
  window.use_period = period_;
  EraseOldPages(window);
  if (page_index < window.min_page_index) return nullptr;
  DatedPage& found = window.pages[page_index];
  if (!found.page) found = {std::make_shared<Page>(), period_};
  if (window.pages.size() > 1) multi_page_sessions_.insert(session);
  return found.page;
}

void ReplayWindows::EraseOldPages(Window& window) const {
  constexpr uint64_t kMaxPeriodCount = kMaxDelay / kPeriod;
  auto& pages = window.pages;
  while (pages.size() > 1 && period_ - std::next(pages.begin())->second.creation_period > kMaxPeriodCount)
    pages.erase(pages.begin());
  if (!pages.empty() && period_ - pages.begin()->second.creation_period > kMaxPeriodCount)
    window.min_page_index = pages.begin()->first;
}

void ReplayWindows::AdvanceTime(Instant now) {
  const std::lock_guard lock(mutex_);
  if (now < period_end_) return;
  period_end_ = now + kPeriod;
  ++period_;
  absl::erase_if(multi_page_sessions_, [&](const SessionName& session) {
    const auto found = windows_.find(session);
    if (found == windows_.end()) return true;
    EraseOldPages(found->second);
    return found->second.pages.size() == 1;
  });
}

void ReplayWindows::EvictIdleWindows() {
  std::vector<std::pair<uint64_t, SessionName>> idle_windows;
  for (const auto& [session, window] : windows_) {
    if (std::ranges::all_of(window.pages, [](const auto& entry) { return entry.second.page.use_count() == 1; }))
      idle_windows.emplace_back(window.use_period, session);
  }
  std::ranges::sort(idle_windows, std::greater(), [](const auto& entry) { return entry.first; });
  for (size_t index = kMaxIdleWindowCount; index < idle_windows.size(); ++index)
    windows_.erase(idle_windows[index].second);
  eviction_size_ = windows_.size() + kMaxIdleWindowCount;
}

}  // namespace epochwall::packet
