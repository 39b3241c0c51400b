#include "switch/pipeline/learned_locations.h"

#include <span>
#include <utility>

#include "switch/conntrack/entry.h"

namespace epochwall::datapath {

using conntrack::PageNumber;
using conntrack::PageStore;

LearnedLocations::LearnedLocations(PageStore& pages) : pages_(pages) {
  static_assert(sizeof(Row) == 24);
  for (PageNumber page = 0; page < pages.page_count(); ++page) {
    if (pages.GetTag(page) == PageStore::kLocationTag) AttachPage(page);
  }
  if (page_numbers_.empty()) AddPage();
}

bool LearnedLocations::AddPage() {
  const PageNumber page = pages_.AllocatePage(PageStore::kLocationTag);
  if (page != 0) AttachPage(page);
  return page != 0;
}

void LearnedLocations::AttachPage(PageNumber page) {
  page_numbers_.push_back(page);
  for (Row& row : std::span(reinterpret_cast<Row*>(pages_.GetPage(page)), PageStore::kPageSize / sizeof(Row))) {
    if (row.port == PortId{}) {
      free_rows_.push_back(&row);
    } else {
      locations_[row.port] = {row.location, &row};
    }
  }
}

LearnedLocations::Row* LearnedLocations::AllocateRow() {
  if (free_rows_.empty() && !AddPage()) return nullptr;
  Row* const row = free_rows_.back();
  free_rows_.pop_back();
  return row;
}

void LearnedLocations::PutLocation(PortId port, PortLocation location) {
  LearnedLocation& learned = locations_[port];
  if (location.binding < learned.location.binding) return;
  const PortLocation previous = std::exchange(learned.location, location);
  if (learned.row != nullptr && previous.binding == location.binding && previous.peer == location.peer) return;
  if (learned.row == nullptr) learned.row = AllocateRow();
  if (learned.row == nullptr) return;
  learned.row->port = PortId{};
  conntrack::OrderStores();
  learned.row->location = location;
  conntrack::OrderStores();
  learned.row->port = port;
}

void LearnedLocations::EraseLocations(Epoch max_binding) {
  absl::erase_if(locations_, [&](const auto& item) {
    const LearnedLocation& learned = item.second;
    if (learned.location.binding > max_binding) return false;
    if (learned.row != nullptr) {
      learned.row->port = PortId{};
      free_rows_.push_back(learned.row);
    }
    return true;
  });
  if (!locations_.empty() || page_numbers_.size() <= 1) return;
  free_rows_.clear();
  const std::vector<PageNumber> old_pages = std::exchange(page_numbers_, {});
  AttachPage(old_pages.front());
  for (const PageNumber page : std::span(old_pages).subspan(1)) pages_.FreePage(page);
}

}  // namespace epochwall::datapath
