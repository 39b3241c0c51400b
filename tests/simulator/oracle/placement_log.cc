#include "placement_log.h"

#include <fmt/ranges.h>

#include "control/sequencer/store_format.h"

namespace epochwall::simulator {

PlacementLog::PlacementLog(Fleet& fleet, ChangeHandler handle_change)
    : fleet_(fleet), world_(fleet.network.world()), handle_change_(std::move(handle_change)) {
  fleet.deployment.observe_write = std::bind_front(&PlacementLog::CollectRecords, this);
  fleet.deployment.observe_relay_step = [this] { ReadRelayHeads(); };
}

const PortPlacement& PlacementLog::GetPlacement(PortId port) const {
  static constexpr PortPlacement kNoPlacement;
  const auto found = placements_.find(port);
  return found != placements_.end() ? found->second : kNoPlacement;
}

size_t PlacementLog::GetMinHolderCount(PortId port, RealTime time) const {
  size_t min_count = kSwitchCount;
  for (const PortPlacement& placement : histories_.at(port)) {
    const size_t count = placement.GetOtherHolders().count();
    min_count = GetCommitTime(placement.epoch) <= time ? count : std::min(min_count, count);
  }
  return min_count;
}

std::span<const PortPlacement> PlacementLog::GetPlacementsSinceCommit(PortId port) const {
  const std::span history(histories_.at(port));
  size_t index = history.size() - 1;
  while (index > 0 && GetCommitTime(history[index].epoch) == RealTime::max()) --index;
  return history.subspan(index);
}

Epoch PlacementLog::GetBindingAt(PortId port, Epoch epoch) const {
  const std::set<Epoch>& bindings = bindings_.at(port);
  const auto next = bindings.upper_bound(epoch);
  return next == bindings.begin() ? 0 : *std::prev(next);
}

void PlacementLog::CollectRecords(const sequencer::StoreWrite& write) {
  for (const sequencer::KeyValue& put : write.puts) {
    if (!put.key.starts_with(sequencer::kLogEntries.prefix)) continue;
    // Unlike a log, these writes repeat and interleave, so no part is ever discarded.
    proto::LogEntry entry;
    entry.ParseFromString(put.value);
    for (const auto& part : entry.record_parts().parts()) parts_[part.prefix_id()][part.index()] = part.fields();
    for (const auto& use : entry.record_parts().uses()) {
      std::string prefix;
      for (const auto& [index, fields] : parts_.at(use.prefix_id())) prefix += fields;
      entry.mutable_records(use.record_index())->insert(0, prefix);
    }
    for (const std::string& bytes : entry.records()) {
      replication::SealedRecord sealed = replication::ParseRecord(bytes).value();
      records_[sealed.position.hash] = std::move(sealed.record);
    }
  }
}

void PlacementLog::ReadRelayHeads() {
  for (const RelayNode& relay : fleet_.relays) {
    const replication::Position* const head = relay.GetHead();
    if (head != nullptr && head->epoch > store_.applied_epoch()) ApplyThrough(head->hash);
  }
  const auto holds_next_epoch = [this](const RelayNode& relay) { return relay.HasEpoch(commit_times_.size()); };
  while (2 * std::ranges::count_if(fleet_.relays, holds_next_epoch) > std::ssize(fleet_.relays)) {
    commit_times_.push_back(world_.now());
  }
}

void PlacementLog::ApplyThrough(const std::string& hash) {
  const proto::LogRecord& record = records_.at(hash);
  if (record.epoch() > store_.applied_epoch() + 1) ApplyThrough(record.previous_hash());
  for (const PortId port : store_.Apply(record.epoch(), record.deltas()).placement_changes) UpdatePlacement(port);
}

void PlacementLog::UpdatePlacement(PortId port) {
  const std::optional<policy::Placement> stored = store_.FindPlacement(port);
  PortPlacement& placement = placements_[port];
  placement.is_deleted = !stored;
  if (!stored || stored->epoch == placement.epoch) return;
  const PortPlacement previous =
      std::exchange(placement, {.tenant = stored->tenant, .binding = stored->binding, .epoch = stored->epoch});
  if (stored->host != HostNumber{}) placement.host = GetSwitchIndex(stored->host);
  for (const policy::Listing& listing : stored->holders) {
    placement.holders.set(GetSwitchIndex(listing.host));
    placement.listed_since[GetSwitchIndex(listing.host)] = listing.since;
    placement.non_tcp_listed_since[GetSwitchIndex(listing.host)] =
        listing.non_tcp_kept_since != 0 ? listing.non_tcp_kept_since : listing.since;
    placement.deferred_holders[GetSwitchIndex(listing.host)] = listing.deferred_by != 0;
    placement.deferred_by[GetSwitchIndex(listing.host)] = listing.deferred_by;
    placement.deferred_since[GetSwitchIndex(listing.host)] = listing.deferred_since;
  }
  bindings_[port].insert(placement.binding);
  placement.changed_at = world_.now();
  histories_[port].push_back(placement);
  world_.Trace("epoch {} places port {} on {}, binding {}, holders since {}, deferred {}", stored->epoch,
               ToNumber(port), placement.host ? fleet_.switches[*placement.host].name() : "no host", placement.binding,
               placement.listed_since, placement.deferred_holders.to_string());
  handle_change_(port, previous);
}

size_t PlacementLog::GetSwitchIndex(HostNumber host) const {
  return std::ranges::find(fleet_.switches, store_.FindHost(host)->host_id, &SwitchNode::GetHostId)->index();
}

}  // namespace epochwall::simulator
