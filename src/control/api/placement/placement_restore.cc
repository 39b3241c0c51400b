#include "control/api/placement/placement_restore.h"

#include <set>

#include "control/api/placement/placement_writes.h"

namespace epochwall::api {
namespace {

using policy::PlacementRecord;

std::optional<PlacementRecord> ChooseRecord(const Edit& edit, const RowStore* live, bool keeps_saved_bindings,
                                            const Resource& port) {
  const HostNumber host{port.port().host().number()};
  if (live == nullptr && keeps_saved_bindings) {
    std::optional<PlacementRecord> record = FindPlacementRecord(edit.GetStore(), port);
    if (!record) return std::nullopt;
    // Another cluster's backup names hosts that are missing or renumbered here.
    if (record->is_bound && record->host != host) policy::ChangeHost(*record, {}, host, edit.GetEpoch());
    record->exceptions.clear();
    return record;
  }
  const Resource live_port = live ? live->FindResource(port.number()).value_or(Resource()) : Resource();
  std::optional<PlacementRecord> record;
  if (live && live_port.id() == port.id()) record = FindPlacementRecord(*live, live_port);
  if (!record) {
    // The port was deleted or may have migrated, so entries of its old binding may be stale.
    if (host == HostNumber{}) return std::nullopt;
    return policy::MakeFirstRecord(TenantId{port.project().number()}, host, edit.GetEpoch());
  }
  if (host != HostNumber{live_port.port().host().number()}) {
    policy::ChangeHost(*record, live->GetPlacements().GetHostPlacement(record->host), host, edit.GetEpoch());
  }
  return record;
}

}  // namespace

void RestorePlacements(Edit& edit, const RowStore* live, bool keeps_saved_bindings) {
  const RowStore& store = edit.GetStore();
  std::set<HostNumber> hosts;
  for (const uint64_t number : store.GetIndex().List(Index::kProject, Resource::kHost, std::nullopt)) {
    hosts.insert(HostNumber{number});
  }
  const auto is_unregistered = [&](const policy::Listing& listing) { return !hosts.contains(listing.host); };

  for (const uint64_t number : store.GetIndex().List(Index::kProject, Resource::kPort, std::nullopt)) {
    Resource port = store.GetResource(number);
    std::optional<PlacementRecord> record = ChooseRecord(edit, live, keeps_saved_bindings, port);
    if (record) {
      std::erase_if(record->exceptions, is_unregistered);
      record->epoch = edit.GetEpoch();
      record->prepared_epoch = 0;
      port.mutable_port()->set_binding(record->binding);
      edit.SetRow(MakeKey(RowType::kResource, number), port.SerializeAsString());
    }
    PutPlacementRecord(edit, PortId{number}, record);
  }

  for (const uint64_t number : store.GetPlacements().ListNumbers(RowType::kHostPlacement)) {
    if (!hosts.contains(HostNumber{number})) PutHostPlacement(edit, HostNumber{number}, {});
  }
  for (const HostNumber host : hosts) {
    policy::HostPlacement host_placement = (live ? *live : store).GetPlacements().GetHostPlacement(host);
    std::erase_if(host_placement.holders, is_unregistered);
    if (host_placement.epoch != 0) host_placement.epoch = edit.GetEpoch();
    if (live == nullptr) {
      for (policy::Listing& listing : host_placement.holders) listing.since = edit.GetEpoch();
    }
    PutHostPlacement(edit, host, host_placement);
    edit.SetRow(MakeKey(RowType::kPendingDelisting, ToNumber(host)), std::nullopt);
  }
  if (live != nullptr) {
    for (const uint64_t number : live->GetPlacements().ListNumbers(RowType::kPendingDelisting)) {
      ScheduleDelisting(edit, HostNumber{number});
    }
  }

  proto::CatalogCounter counter = ReadCounter(store);
  counter.set_format_version(kCatalogFormatVersion);
  counter.clear_next_upgraded_number();
  edit.SetRow(MakeKey(RowType::kCounter), counter.SerializeAsString());
}

}  // namespace epochwall::api
