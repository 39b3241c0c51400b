#include "protocol/policy/placement_table.h"

#include <fmt/format.h>

#include "protocol/policy/placement_encoding.h"
#include "protocol/policy/store.h"

namespace epochwall::policy {
namespace {

void DecodePlacementChange(HostNumber host, const proto::Change& change, PlacementEdit& edit) {
  switch (change.kind_case()) {
    case proto::Change::kPutHolders:
      edit.host_placement = DecodeHostPlacement(change.put_holders());
      return;
    case proto::Change::kDeleteHolders:
      edit.host_placement.emplace();
      return;
    case proto::Change::kPutPlacement:
      if (HostNumber{change.put_placement().host()} != host) {
        throw InvalidDelta(fmt::format("placement.host is {}, not the scope's number", change.put_placement().host()));
      }
      edit.records[PortId{change.put_placement().port()}] = DecodePlacementRecord(change.put_placement());
      return;
    case proto::Change::kDeletePlacement:
      edit.records[PortId{change.delete_placement()}].reset();
      return;
    default:
      throw InvalidDelta(
          fmt::format("change.kind {} is not valid in a placement scope", static_cast<int>(change.kind_case())));
  }
}

}  // namespace

bool PlacementTable::DecodeDelta(const proto::ScopeDelta& delta, PlacementEdits& edits) const {
  const HostNumber host{delta.scope()};
  if (!delta.is_placement() && !scopes_.contains(host) && !edits.contains(host)) return false;
  PlacementEdit& edit = edits[host];
  if (delta.kind() != proto::ScopeDelta::INCREMENTAL) edit = {.replaces = true};
  for (const proto::Change& change : delta.changes()) DecodePlacementChange(host, change, edit);
  return true;
}

void PlacementTable::ApplyEdits(PlacementEdits& edits, Subscriptions* subscriptions, CommitResult& result) {
  // Sorted, because a snapshot lists its ports by host, and each would miss the cache in `port_index_`.
  std::vector<std::pair<PortId, HostNumber>> put_ports;
  for (auto& [host, edit] : edits) {
    for (const auto& [port, record] : edit.records) {
      if (record) put_ports.emplace_back(port, host);
    }
    ApplyEdit(host, edit, subscriptions, result);
  }
  std::ranges::sort(put_ports);
  port_index_.insert(put_ports.begin(), put_ports.end());
  std::vector<PortId>& ports = result.placement_changes;
  std::ranges::sort(ports);
  ports.erase(std::unique(ports.begin(), ports.end()), ports.end());
}

void PlacementTable::ApplyEdit(HostNumber host, PlacementEdit& edit, Subscriptions* subscriptions,
                               CommitResult& result) {
  const auto count_listings = [&](const std::vector<Listing>& listings, int difference) {
    if (!subscriptions) return;
    subscriptions->CountSubscription(host, GetPlacementScope(host), difference);
    for (const Listing& listing : listings) {
      subscriptions->CountSubscription(listing.host, GetPlacementScope(host), difference);
    }
  };
  HostScope& scope = scopes_[host];
  if (edit.replaces) {
    if (!edit.host_placement) edit.host_placement.emplace();
    for (const auto& [port, record] : scope.records) edit.records.try_emplace(port);
  }
  for (auto& [port, record] : edit.records) {
    result.placement_changes.push_back(port);
    if (const auto replaced = scope.records.extract(port)) count_listings(replaced.mapped().exceptions, -1);
    if (!record) {
      port_index_.erase({port, host});
      continue;
    }
    count_listings(record->exceptions, 1);
    scope.records.emplace(port, *std::move(record));
  }
  if (edit.host_placement && *edit.host_placement != scope.host_placement) {
    if (scope.host_placement.epoch != 0) count_listings(scope.host_placement.holders, -1);
    scope.host_placement = *std::move(edit.host_placement);
    if (scope.host_placement.epoch != 0) count_listings(scope.host_placement.holders, 1);
    result.holders_changed = true;
    for (const auto& [port, record] : scope.records) result.placement_changes.push_back(port);
  }
  if (scope.host_placement.epoch == 0 && scope.records.empty()) scopes_.erase(host);
}

std::optional<Placement> PlacementTable::FindPlacement(PortId port) const {
  const auto found = port_index_.lower_bound({port, {}});
  if (found == port_index_.end() || found->first != port) return std::nullopt;
  const HostScope& scope = scopes_.at(found->second);
  return ResolvePlacement(scope.records.at(port), scope.host_placement);
}

HostPlacement PlacementTable::GetHostPlacement(HostNumber host) const {
  const auto found = scopes_.find(host);
  return found == scopes_.end() ? HostPlacement{} : found->second.host_placement;
}

std::vector<PortId> PlacementTable::ListPorts() const {
  std::vector<PortId> ports;
  ports.reserve(port_index_.size());
  for (const auto& [port, host] : port_index_) ports.push_back(port);
  return ports;
}

void PlacementTable::AppendScopeIds(std::vector<ScopeId>& ids) const {
  for (const auto& [host, scope] : scopes_) ids.push_back(GetPlacementScope(host));
}

void PlacementTable::ExportSlice(ScopeId id, ExportCursor& cursor, size_t byte_limit, proto::ScopeDelta& slice) const {
  using enum ExportCursor::Section;
  const HostScope& scope = scopes_.at(HostNumber{ToNumber(id)});
  slice.set_is_placement(true);
  if (cursor.section == kStart) {
    if (scope.host_placement.epoch != 0) {
      *slice.add_changes()->mutable_put_holders() = EncodeHostPlacement(scope.host_placement);
    }
    cursor = {kPorts};
  }
  size_t byte_count = 0;
  for (auto record = scope.records.lower_bound(PortId{cursor.number}); record != scope.records.end(); ++record) {
    cursor.number = ToNumber(record->first);
    if (byte_count >= byte_limit) return;
    proto::Change& change = *slice.add_changes();
    *change.mutable_put_placement() = EncodePlacementRecord(record->first, record->second);
    byte_count += change.ByteSizeLong();
  }
  cursor = {kEnd};
}

}  // namespace epochwall::policy
