#include "control/api/placement/placement_upgrade.h"

#include "control/api/placement/placement_writes.h"

namespace epochwall::api {
namespace {

constexpr size_t kResourcesPerStep = 4'000;

}  // namespace

bool NeedsPlacementUpgrade(const RowStore& store) {
  return ReadCounter(store).format_version() < kCatalogFormatVersion;
}

void ContinuePlacementUpgrade(Edit& edit) {
  const RowStore& store = edit.GetStore();
  proto::CatalogCounter counter = ReadCounter(store);
  std::vector<Resource> resources;
  store.VisitRowsFrom(MakeKey(RowType::kResource, counter.next_upgraded_number()),
                      [&](std::string_view key, std::string_view value) {
                        if (GetRowType(key) != RowType::kResource) return false;
                        resources.push_back(ParseRow<Resource>(value));
                        return resources.size() < kResourcesPerStep;
                      });
  const bool is_finished = resources.size() < kResourcesPerStep;
  for (const Resource& resource : resources) {
    std::optional<policy::PlacementRecord> record = FindPlacementRecord(store, resource);
    if (!record || record->binding != policy::kInitialBinding) continue;
    record->epoch = edit.GetEpoch();
    PutPlacementRecord(edit, PortId{resource.number()}, record);
  }
  counter.set_next_upgraded_number(is_finished ? 0 : resources.back().number() + 1);
  if (is_finished) counter.set_format_version(kCatalogFormatVersion);
  edit.SetRow(MakeKey(RowType::kCounter), counter.SerializeAsString());
}

}  // namespace epochwall::api
