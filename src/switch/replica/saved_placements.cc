#include "switch/replica/saved_placements.h"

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
  uint32_t listing_count = 0;
  uint32_t exception_mask = 0;  // A bit for each listing.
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
    if (row.port != PortId{} && row.listing_count <= Row::kMaxListingCount && rows_.try_emplace(row.port, &row).second)
      continue;
    row.port = PortId{};
    free_rows_.push_back(&row);
  }
}

std::optional<policy::Placement> SavedPlacements::FindPlacement(PortId port) const {
  const auto found = rows_.find(port);
  if (found == rows_.end()) return std::nullopt;
  const Row& row = *found->second;
  policy::Placement placement{.host = row.host, .binding = row.binding};
  for (uint32_t index = 0; index < row.listing_count; ++index) {
    placement.holders.push_back(
        {row.listings[index].host, row.listings[index].since, (row.exception_mask >> index & 1) != 0});
  }
  return placement;
}

void SavedPlacements::PutPlacement(PortId port, const policy::Placement& placement) {
  ErasePlacement(port);
  if (placement.holders.size() > Row::kMaxListingCount) return;
  if (free_rows_.empty()) {
    const conntrack::PageNumber page = pages_.AllocatePage(PageStore::kPlacementTag);
    if (page == 0) return;
    AttachPage(page);
  }
  Row& row = *(rows_[port] = free_rows_.back());
  free_rows_.pop_back();
  row = {.host = placement.host, .binding = placement.binding};
  for (const policy::Listing& listing : placement.holders) {
    row.exception_mask |= (listing.is_exception ? 1U : 0U) << row.listing_count;
    row.listings[row.listing_count++] = {listing.host, listing.since};
  }
  conntrack::OrderStores();
  row.port = port;
}

void SavedPlacements::ErasePlacement(PortId port) {
  const auto erased = rows_.extract(port);
  if (!erased) return;
  erased.mapped()->port = PortId{};
  conntrack::OrderStores();
  free_rows_.push_back(erased.mapped());
}

}  // namespace epochwall::replica
