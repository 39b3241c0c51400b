#include "switch/replica/saved_placements.h"

#include <algorithm>
#include <span>

#include "switch/conntrack/entry.h"

namespace epochwall::replica {

using conntrack::PageStore;

struct SavedPlacements::Row {
  static constexpr size_t kMaxListingCount = 14;

  struct Listing {
    HostNumber host{};
    Epoch since = 0;
  };

  PortId port{};  // 0 if the row is free or being written.
  HostNumber host{};
  Epoch binding = 0;
  uint16_t listing_count = 0;
  uint16_t other_row_count = 0;  // These have the rest of the listings.
  uint16_t exception_mask = 0;   // A bit for each listing.
  uint16_t renewal_mask = 0;     // The same. Only the holder needs the value of `kept_since`.
  std::array<Listing, kMaxListingCount> listings{};
};

SavedPlacements::SavedPlacements(PageStore& pages) : pages_(pages) {
  static_assert(sizeof(Row) == 256);
  for (conntrack::PageNumber page = 0; page < pages.page_count(); ++page) {
    if (pages.GetTag(page) == PageStore::kPlacementTag) AttachPage(page);
  }
}

void SavedPlacements::AttachPage(conntrack::PageNumber page) {
  for (Row& row : std::span(reinterpret_cast<Row*>(pages_.GetPage(page)), PageStore::kPageSize / sizeof(Row))) {
    if (row.port != PortId{} && row.listing_count <= Row::kMaxListingCount) {
      rows_[row.port].push_back(&row);
      continue;
    }
    row.port = PortId{};
    free_rows_.push_back(&row);
  }
}

SavedPlacements::Row* SavedPlacements::AllocateRow() {
  if (free_rows_.empty()) {
    const conntrack::PageNumber page = pages_.AllocatePage(PageStore::kPlacementTag);
    if (page == 0) return nullptr;
    AttachPage(page);
  }
  Row* const row = free_rows_.back();
  free_rows_.pop_back();
  return row;
}

std::optional<policy::Placement> SavedPlacements::FindPlacement(PortId port) const {
  const auto found = rows_.find(port);
  if (found == rows_.end()) return std::nullopt;
  const Row& first_row = *found->second.front();
  // A process may have been killed between two rows.
  if (found->second.size() != first_row.other_row_count + 1U) return std::nullopt;
  policy::Placement placement{.host = first_row.host, .binding = first_row.binding};
  for (const Row* row : found->second) {
    for (uint32_t index = 0; index < row->listing_count; ++index) {
      placement.holders.push_back({row->listings[index].host, row->listings[index].since,
                                   (row->exception_mask >> index & 1) != 0,
                                   (row->renewal_mask >> index & 1) != 0 ? policy::kInitialBinding : 0});
    }
  }
  std::ranges::sort(placement.holders, {}, &policy::Listing::host);
  return placement;
}

void SavedPlacements::PutPlacement(PortId port, const policy::Placement& placement) {
  ErasePlacement(port);
  if (std::ranges::any_of(placement.holders, [](const policy::Listing& listing) { return listing.deferred_by != 0; }))
    return;
  std::span<const policy::Listing> rest = placement.holders;
  const auto other_row_count = static_cast<uint16_t>((std::max<size_t>(rest.size(), 1) - 1) / Row::kMaxListingCount);
  do {
    Row* const row = AllocateRow();
    if (row == nullptr) return ErasePlacement(port);
    rows_[port].push_back(row);
    *row = {.host = placement.host, .binding = placement.binding, .other_row_count = other_row_count};
    for (; !rest.empty() && row->listing_count < Row::kMaxListingCount; rest = rest.subspan(1)) {
      row->exception_mask |= (rest.front().is_exception ? 1U : 0U) << row->listing_count;
      row->renewal_mask |= (rest.front().kept_since != 0 ? 1U : 0U) << row->listing_count;
      row->listings[row->listing_count++] = {rest.front().host, rest.front().since};
    }
    conntrack::OrderStores();
    row->port = port;
  } while (!rest.empty());
}

void SavedPlacements::ErasePlacement(PortId port) {
  const auto erased = rows_.extract(port);
  if (!erased) return;
  for (Row* row : erased.mapped()) {
    row->port = PortId{};
    free_rows_.push_back(row);
  }
  conntrack::OrderStores();
}

}  // namespace epochwall::replica
