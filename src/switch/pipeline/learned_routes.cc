#include "switch/pipeline/learned_routes.h"

#include <span>
#include <utility>

#include "switch/conntrack/entry.h"

namespace epochwall::datapath {

using conntrack::PageNumber;
using conntrack::PageStore;

LearnedRoutes::LearnedRoutes(PageStore& pages) : pages_(pages) {
  static_assert(sizeof(Row) == 24);
  for (PageNumber page = 0; page < pages.page_count(); ++page) {
    if (pages.GetTag(page) == PageStore::kRouteTag) AttachPage(page);
  }
  if (page_numbers_.empty()) AddPage();
}

bool LearnedRoutes::AddPage() {
  const PageNumber page = pages_.AllocatePage(PageStore::kRouteTag);
  if (page != 0) AttachPage(page);
  return page != 0;
}

void LearnedRoutes::AttachPage(PageNumber page) {
  page_numbers_.push_back(page);
  for (Row& row : std::span(reinterpret_cast<Row*>(pages_.GetPage(page)), PageStore::kPageSize / sizeof(Row))) {
    if (row.port == PortId{}) {
      free_rows_.push_back(&row);
    } else {
      routes_[row.port] = {row.route, &row};
    }
  }
}

LearnedRoutes::Row* LearnedRoutes::AllocateRow() {
  if (free_rows_.empty() && !AddPage()) return nullptr;
  Row* const row = free_rows_.back();
  free_rows_.pop_back();
  return row;
}

void LearnedRoutes::PutRoute(PortId port, Route route) {
  LearnedRoute& learned = routes_[port];
  if (route.binding < learned.route.binding) return;
  const Route previous = std::exchange(learned.route, route);
  if (learned.row != nullptr && previous.binding == route.binding && previous.peer == route.peer) return;
  if (learned.row == nullptr) learned.row = AllocateRow();
  if (learned.row == nullptr) return;
  learned.row->port = PortId{};
  conntrack::OrderStores();
  learned.row->route = route;
  conntrack::OrderStores();
  learned.row->port = port;
}

void LearnedRoutes::EraseRoutes(Epoch max_binding) {
  absl::erase_if(routes_, [&](const auto& item) {
    const LearnedRoute& learned = item.second;
    if (learned.route.binding > max_binding) return false;
    if (learned.row != nullptr) {
      learned.row->port = PortId{};
      free_rows_.push_back(learned.row);
    }
    return true;
  });
  if (!routes_.empty() || page_numbers_.size() <= 1) return;
  free_rows_.clear();
  const std::vector<PageNumber> old_pages = std::exchange(page_numbers_, {});
  AttachPage(old_pages.front());
  for (const PageNumber page : std::span(old_pages).subspan(1)) pages_.FreePage(page);
}

}  // namespace epochwall::datapath
