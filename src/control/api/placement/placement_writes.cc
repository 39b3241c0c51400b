#include "control/api/placement/placement_writes.h"

#include <algorithm>

#include "control/api/store/cluster_version_row.h"
#include "protocol/policy/cluster_version.h"
#include "protocol/policy/placement_encoding.h"

namespace epochwall::api {
namespace {

using policy::HostPlacement;
using policy::PlacementRecord;

void UpdatePortPlacement(Edit& edit, const Resource& before, const Resource& after) {
  if (!after.has_port()) {
    const PortId port{before.number()};
    if (edit.GetStore().GetPlacements().FindRecord(port)) PutPlacementRecord(edit, port, std::nullopt);
    return;
  }
  const HostNumber host{after.port().host().number()};
  std::optional<PlacementRecord> record = FindPlacementRecord(edit.GetStore(), before);
  const bool had_record = record.has_value();
  // Without exceptions, every earlier table and replica is discarded.
  if (after.port().reboot_epoch() == edit.GetEpoch()) record.reset();
  if (record) {
    policy::ChangeHost(*record, edit.GetStore().GetPlacements().GetHostPlacement(record->host), host, edit.GetEpoch());
    if (ReadClusterVersion(edit.GetStore()) < policy::kClusterVersion4) record->prepared_epoch = 0;
  } else if (host != HostNumber{}) {
    record = policy::MakeFirstRecord(TenantId{after.project().number()}, host, edit.GetEpoch());
  }
  if (record || had_record) PutPlacementRecord(edit, PortId{after.number()}, record);
}

void ApplyHolderRequest(Edit& edit, HostNumber host, const policy::PlacementRequest& request) {
  const HostPlacement old_holders = edit.GetStore().GetPlacements().GetHostPlacement(host);
  HostPlacement host_placement = old_holders;
  if (!policy::SetHolders(host_placement, host, request, edit.GetEpoch())) return;
  const auto is_valid = [&](const policy::Listing& listing) {
    return listing.since < edit.GetEpoch() ||
           edit.GetStore().FindResource(ToNumber(listing.host)).value_or(Resource()).has_host();
  };
  if (!std::ranges::all_of(host_placement.holders, is_valid)) return;
  PutHostPlacement(edit, host, host_placement);
  for (const PortId port : request.exempt_ports) {
    std::optional<PlacementRecord> record = edit.GetStore().GetPlacements().FindRecord(port);
    if (record && policy::KeepRemovedHolders(*record, host, old_holders, host_placement)) {
      PutPlacementRecord(edit, port, record);
    }
  }
}

void ApplyRequest(Edit& edit, const PlacementBatch::Request& item, Epoch fenced_epoch) {
  const std::optional<Resource> requester = edit.GetStore().FindResource(Resource::kHost, item.host_id);
  if (!requester) return;
  const HostNumber host{requester->number()};
  ApplyHolderRequest(edit, host, item.request);
  const HostPlacement host_placement = edit.GetStore().GetPlacements().GetHostPlacement(host);
  for (const policy::PlacementRequest::Delisting& delisting : item.request.delistings) {
    if (!delisting.is_restored && delisting.binding > fenced_epoch) continue;
    std::optional<PlacementRecord> record = edit.GetStore().GetPlacements().FindRecord(delisting.port);
    if (record && policy::ApplyDelisting(*record, host_placement, host, delisting, edit.GetEpoch())) {
      // A switch of release 0.4.0 leaves no overrides.
      if (ReadClusterVersion(edit.GetStore()) < policy::kClusterVersion) {
        for (policy::Listing& listing : record->exceptions) listing.deferred_since = 0;
      }
      PutPlacementRecord(edit, delisting.port, record);
    }
  }
}

// The holders that the port's remaining holders have chosen answer, and are on other machines if possible.
void ReplaceHolderOfUnboundPort(const Edit& edit, PlacementRecord& record) {
  const PlacementRows& placements = edit.GetStore().GetPlacements();
  const std::vector<uint64_t> departing_hosts = placements.ListNumbers(RowType::kPendingDelisting);
  for (const policy::Listing& remaining : record.exceptions) {
    for (const policy::Listing& candidate : placements.GetHostPlacement(remaining.host).holders) {
      const std::optional<Resource> host = edit.GetStore().FindResource(ToNumber(candidate.host));
      if (!host || host->host().draining() || std::ranges::count(departing_hosts, ToNumber(candidate.host)) != 0)
        continue;
      if (policy::AddException(record, candidate.host, edit.GetEpoch())) return;
    }
  }
}

void ListDestination(Edit& edit, const Migration& migration) {
  const PlacementRows& placements = edit.GetStore().GetPlacements();
  std::optional<PlacementRecord> record = placements.FindRecord(migration.port);
  // The write may register its destination itself.
  if (!record || !edit.GetStore().FindResource(ToNumber(migration.destination)).value_or(Resource()).has_host()) return;
  const policy::Placement placement = policy::ResolvePlacement(*record, placements.GetHostPlacement(record->host));
  if (std::ranges::count(placement.holders, migration.destination, &policy::Listing::host) != 0) return;
  policy::AddException(*record, migration.destination, edit.GetEpoch());
  PutPlacementRecord(edit, migration.port, record);
}

// Returns true once no listing of `holder` is left.
bool ContinueDelisting(Edit& edit, HostNumber holder, Epoch fenced_epoch, size_t row_limit) {
  const PlacementRows& placements = edit.GetStore().GetPlacements();
  bool is_finished = true;
  for (const auto& [type, number] : placements.ListRowsOfHolder(holder)) {
    if (edit.GetUndoLog().size() >= row_limit) return false;
    if (type == RowType::kHostPlacement) {
      HostPlacement host_placement = placements.GetHostPlacement(HostNumber{number});
      policy::DelistHost(host_placement, holder, edit.GetEpoch());
      PutHostPlacement(edit, HostNumber{number}, host_placement);
    } else if (PlacementRecord record = placements.FindRecord(PortId{number}).value(); record.binding <= fenced_epoch) {
      policy::DelistHost(record, holder, edit.GetEpoch());
      if (!record.is_bound) ReplaceHolderOfUnboundPort(edit, record);
      PutPlacementRecord(edit, PortId{number}, record);
    } else {
      is_finished = false;
    }
  }
  return is_finished;
}

}  // namespace

void PutHostPlacement(Edit& edit, HostNumber host, const HostPlacement& host_placement) {
  RowValue value;
  if (host_placement.epoch != 0) value = policy::EncodeHostPlacement(host_placement).SerializeAsString();
  edit.SetRow(MakeKey(RowType::kHostPlacement, ToNumber(host)), std::move(value));
}

void PutPlacementRecord(Edit& edit, PortId port, const std::optional<PlacementRecord>& record) {
  RowValue value;
  if (record) value = policy::EncodePlacementRecord(port, *record).SerializeAsString();
  edit.SetRow(MakeKey(RowType::kPortPlacement, ToNumber(port)), std::move(value));
}

std::optional<PlacementRecord> FindPlacementRecord(const RowStore& store, const Resource& port) {
  std::optional<PlacementRecord> record = store.GetPlacements().FindRecord(PortId{port.number()});
  if (record || !port.port().has_host()) return record;
  return policy::MakeFirstRecord(TenantId{port.project().number()}, HostNumber{port.port().host().number()},
                                 policy::kInitialBinding);
}

bool AffectsPlacement(const Edit& edit, const proto::ResourceChange& change) {
  if (change.has_after()) {
    return change.after().port().binding() == edit.GetEpoch() || change.after().delisting_epoch() == edit.GetEpoch();
  }
  return change.before().has_host() || change.before().port().has_host() || change.before().port().binding() != 0;
}

std::vector<Migration> ListUnpreparedMigrations(const RowStore& store,
                                                const std::vector<proto::ResourceChange>& changes,
                                                Epoch committed_epoch) {
  std::vector<Migration> migrations;
  if (changes.empty() || ReadClusterVersion(store) < policy::kClusterVersion4) return migrations;
  for (const proto::ResourceChange& change : changes) {
    const proto::PortResource& port = change.after().port();
    const Migration migration{PortId{change.after().number()}, HostNumber{port.host().number()}};
    if (!port.has_host() || port.reboot_epoch() == port.binding()) continue;
    const std::optional<PlacementRecord> record = store.GetPlacements().FindRecord(migration.port);
    if (!record || !record->is_bound || record->host == migration.destination) continue;
    const policy::Placement placement =
        policy::ResolvePlacement(*record, store.GetPlacements().GetHostPlacement(record->host));
    const bool is_listed = std::ranges::count(placement.holders, migration.destination, &policy::Listing::host) != 0;
    // A second listing would make the restore need two complete replicas, although the previous host may be dead.
    if (is_listed ? placement.epoch > committed_epoch : placement.holders.size() >= 2) migrations.push_back(migration);
  }
  return migrations;
}

Epoch FindLastRebootEpoch(const std::vector<proto::ResourceChange>& changes) {
  Epoch epoch = 0;
  for (const proto::ResourceChange& change : changes) {
    const proto::PortResource& before = change.before().port();
    const proto::PortResource& after = change.after().port();
    if (after.has_host() && after.host().number() != before.host().number())
      epoch = std::max(epoch, before.reboot_epoch());
  }
  return epoch;
}

void UpdatePlacements(Edit& edit, const std::vector<proto::ResourceChange>& changes) {
  for (const proto::ResourceChange& change : changes) {
    if (change.before().has_port() || change.after().has_port()) {
      UpdatePortPlacement(edit, change.before(), change.after());
    } else {
      const HostNumber host{change.before().number()};
      if (!change.has_after() && edit.GetStore().GetPlacements().GetHostPlacement(host).epoch != 0) {
        PutHostPlacement(edit, host, {});
      }
      ScheduleDelisting(edit, host);
    }
  }
}

void ScheduleDelisting(Edit& edit, HostNumber holder) {
  if (edit.GetStore().GetPlacements().ListRowsOfHolder(holder).empty()) return;
  edit.SetRow(MakeKey(RowType::kPendingDelisting, ToNumber(holder)), std::string());
}

void ApplyPlacementBatch(Edit& edit, const PlacementBatch& batch) {
  for (const PlacementBatch::Request& request : batch.requests) ApplyRequest(edit, request, batch.fenced_epoch);
  for (const Migration& migration : batch.migrations) ListDestination(edit, migration);
  for (const HostNumber host : batch.silent_hosts) ScheduleDelisting(edit, host);
  constexpr size_t kMaxDelistedRowCount = 250;  // Edits wait meanwhile.
  const size_t row_limit = edit.GetUndoLog().size() + kMaxDelistedRowCount;
  for (const uint64_t number : edit.GetStore().GetPlacements().ListNumbers(RowType::kPendingDelisting)) {
    if (ContinueDelisting(edit, HostNumber{number}, batch.fenced_epoch, row_limit)) {
      edit.SetRow(MakeKey(RowType::kPendingDelisting, number), std::nullopt);
    }
  }
}

void AppendPlacementDeltas(const RowStore& store, std::span<const UndoEntry> undo_log,
                           std::vector<proto::ScopeDelta>& deltas) {
  policy::PlacementDeltaBuilder builder;
  for (const UndoEntry& entry : undo_log) {
    if (GetRowType(entry.key) == RowType::kHostPlacement) {
      const HostNumber host{ReadNumber(entry.key, 1)};
      builder.AddHolders(host, store.GetPlacements().GetHostPlacement(host));
    } else if (GetRowType(entry.key) == RowType::kPortPlacement) {
      const PortId port{ReadNumber(entry.key, 1)};
      builder.AddRecord(port, ParsePortPlacementRow(entry.value ? &*entry.value : nullptr),
                        store.GetPlacements().FindRecord(port));
    }
  }
  std::ranges::move(builder.TakeDeltas(), std::back_inserter(deltas));
}

void AppendPlacementSnapshots(const RowStore& store, std::vector<proto::ScopeDelta>& snapshots) {
  const PlacementRows& placements = store.GetPlacements();
  policy::PlacementDeltaBuilder builder;
  for (const uint64_t number : placements.ListNumbers(RowType::kHostPlacement)) {
    builder.AddHolders(HostNumber{number}, placements.GetHostPlacement(HostNumber{number}));
  }
  for (const uint64_t number : placements.ListNumbers(RowType::kPortPlacement)) {
    builder.AddRecord(PortId{number}, std::nullopt, placements.FindRecord(PortId{number}));
  }
  for (proto::ScopeDelta& delta : builder.TakeDeltas()) {
    snapshots.emplace_back(std::move(delta)).set_kind(proto::ScopeDelta::SNAPSHOT);
  }
}

}  // namespace epochwall::api
