#include "switch/pipeline/saved_announcements.h"

#include "switch/conntrack/entry.h"

namespace epochwall::datapath {
namespace {

using conntrack::PageStore;

// 3 MiB, which are never freed.
constexpr size_t kMaxRowCount = 65536;
static_assert(sizeof(SavedAnnouncements::Row) == 48);

}  // namespace

SavedAnnouncements::SavedAnnouncements(PageStore& pages) : pages_(pages) {
  for (conntrack::PageNumber page = 0; page < pages.page_count(); ++page) {
    if (pages.GetTag(page) == PageStore::kAnnouncementTag) AttachPage(page);
  }
}

void SavedAnnouncements::AttachPage(conntrack::PageNumber page) {
  for (Row& row : std::span(reinterpret_cast<Row*>(pages_.GetPage(page)), PageStore::kPageSize / sizeof(Row))) {
    if (row.port != PortId{} && rows_.try_emplace({row.port, row.address}, &row).second) continue;
    row.port = {};
    free_rows_.push_back(&row);
  }
}

std::vector<SavedAnnouncements::Row> SavedAnnouncements::ListRows() const {
  std::vector<Row> rows;
  rows.reserve(rows_.size());
  for (const auto& [key, row] : rows_) rows.push_back(*row);
  return rows;
}

void SavedAnnouncements::PutRow(const Row& row) {
  if (const auto found = rows_.find({row.port, row.address}); found != rows_.end()) {
    *found->second = row;
    return;
  }
  if (free_rows_.empty()) {
    const conntrack::PageNumber page =
        rows_.size() < kMaxRowCount ? pages_.AllocatePage(PageStore::kAnnouncementTag) : 0;
    if (page == 0) return;
    AttachPage(page);
  }
  Row& saved = *free_rows_.back() = {{}, row.binding, row.max_pending_epoch, row.address};
  free_rows_.pop_back();
  conntrack::OrderStores();
  saved.port = row.port;
  rows_[{row.port, row.address}] = &saved;
}

void SavedAnnouncements::EraseRowsIf(absl::FunctionRef<bool(const Row&)> predicate) {
  std::erase_if(rows_, [&](const auto& entry) {
    if (!predicate(*entry.second)) return false;
    entry.second->port = {};
    free_rows_.push_back(entry.second);
    return true;
  });
}

}  // namespace epochwall::datapath
