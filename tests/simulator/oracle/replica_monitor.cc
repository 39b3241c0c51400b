#include "replica_monitor.h"

namespace epochwall::simulator {
namespace {

constexpr size_t kHolderCount = 3;
constexpr Duration kReplicationTime = 1s;
// The longest that a host waits to repeat a request to a holder, and to one that has been silent for seconds.
constexpr Duration kRetryInterval = 100ms;
constexpr Duration kSilentRetryInterval = 500ms;
// A delisting is requested within 300 ms, and commits at least 1.8 s after the binding.
constexpr Duration kMinDelistingDelay = 1800ms;
constexpr Duration kDelistingTime = kMinDelistingDelay + kExchangeTime;
// While the holders make progress.
constexpr Duration kMaxExtendedHoldTime = 10s;
// A switch avoids a failed holder for a few seconds.
constexpr Duration kHolderSelectionTime = 4500ms;

bool HasHolderInEachOtherZone(const PortPlacement& placement) {
  std::bitset<kZoneCount> zones;
  for (size_t index = 0; index < kSwitchCount; ++index) {
    if (placement.GetOtherHolders()[index] || placement.host == index) zones.set(index % kZoneCount);
  }
  return zones.all();
}

}  // namespace

const ReplicaMonitor::PortState& ReplicaMonitor::GetState(PortId port) const {
  static constexpr PortState kNeverBound;
  const auto found = ports_.find(port);
  return found != ports_.end() ? found->second : kNeverBound;
}

void ReplicaMonitor::ObserveStep(const SwitchNode& node) {
  if (!node.is_running()) return;
  const auto& partitions = node.GetDatapath().GetTable().partitions();
  for (auto& [port, state] : ports_) {
    if (state.restored_at != RealTime::max() && !unrestored_binding_times_.contains(port)) continue;
    const PortPlacement& placement = context_.placements.GetPlacement(port);
    const auto found = partitions.find(port);
    if (!placement.host || found == partitions.end()) continue;
    const conntrack::PartitionHeader& header = *found->second.header;
    if (header.binding == placement.binding && header.is_restored) unrestored_binding_times_.erase(port);
    const SwitchNode& host = context_.fleet.switches[*placement.host];
    if (placement.holders[node.index()] && header.is_complete && node.wiped_at() < state.restore_started_at &&
        host.is_running() && !context_.fleet.network.IsCut(node, host)) {
      state.readable_replicas.set(node.index());
    }
  }
}

void ReplicaMonitor::HandleWipe(const SwitchNode& node) {
  for (auto& [port, state] : ports_) {
    state.complete_replicas.reset(node.index());
    if (context_.placements.GetPlacement(port).host != node.index()) continue;
    state = {.restore_started_at = context_.world.now(), .complete_replicas = state.complete_replicas};
  }
}

void ReplicaMonitor::HandlePlacementChange(PortId port, const PortPlacement& previous) {
  const PortPlacement& placement = context_.placements.GetPlacement(port);
  PortState& state = ports_[port];
  // A holder discards the replica of an earlier listing, even if one epoch delists it and lists it again.
  for (size_t holder = 0; holder < kSwitchCount; ++holder) {
    if (placement.listed_since[holder] != previous.listed_since[holder]) state.complete_replicas.reset(holder);
  }
  state.complete_replicas &= ~placement.deferred_holders;
  state.synchronized_holders &= ~placement.deferred_holders;
  if (placement.binding == previous.binding) return CheckDelistingDelay(port, previous);
  unrestored_binding_times_[port] = context_.world.now();
  if (previous.host && state.restored_at != RealTime::max()) state.complete_replicas.set(*previous.host);
  state = {.restore_started_at = context_.world.now(), .complete_replicas = state.complete_replicas};
}

void ReplicaMonitor::CheckDelistingDelay(PortId port, const PortPlacement& previous) const {
  const RealTime now = context_.world.now();
  const auto found = unrestored_binding_times_.find(port);
  if (found == unrestored_binding_times_.end() || now - found->second >= kSlowestClockRate * kMinDelistingDelay) return;
  const PortPlacement& placement = context_.placements.GetPlacement(port);
  for (size_t holder = 0; holder < kSwitchCount; ++holder) {
    // A previous host cannot write to a later listing.
    const Epoch since = previous.listed_since[holder];
    const bool is_unchanged = since == placement.listed_since[holder] &&
                              previous.deferred_holders[holder] == placement.deferred_holders[holder];
    if (since == 0 || since >= placement.binding || is_unchanged) continue;
    context_.world.ReportViolation("retention", now,
                                   fmt::format("unrestored port {} delisted switch-{} {:.3f} s after its binding",
                                               ToNumber(port), holder, ToSeconds(now - found->second)));
  }
}

void ReplicaMonitor::CheckAbandonment(PortId port, const PortPlacement& previous, SwitchSet unread_holders) const {
  const Fleet& fleet = context_.fleet;
  const PortPlacement& placement = context_.placements.GetPlacement(port);
  const Interval restore{GetState(port).restore_started_at, context_.world.now()};
  // Otherwise the request may be from before the restore.
  if (!placement.host || restore.end < restore.start + kExchangeTime ||
      !fleet.CanCommit(restore, fleet.switches[*placement.host]))
    return;
  const auto holder_count = std::ranges::count_if(previous.listed_since, [&](Epoch since) {
    return since != 0 && context_.placements.GetCommitTime(since) < restore.start;
  });
  if ((GetState(port).readable_replicas & ~unread_holders).count() >= (holder_count > 2 ? 2U : 1U)) return;
  context_.world.ReportViolation("retention", restore.end,
                                 fmt::format("port {} abandoned a replica that it needed", ToNumber(port)));
}

void ReplicaMonitor::Update() {
  const RealTime now = context_.world.now();
  for (auto& [port, state] : ports_) {
    if (state.restored_at == RealTime::max() && MustBeRestored(port)) {
      context_.world.Trace("port {} must be restored", ToNumber(port));
      state.restored_at = now;
    }
    if (state.restored_at > now - kReplicationTime) continue;
    state.synchronized_holders = FindAvailableHolders(port, {now - kReplicationTime, now}).value_or(0) &
                                 ~context_.placements.GetPlacement(port).deferred_holders;
    state.complete_replicas |= state.synchronized_holders;
  }
  for (const auto& [key, connection] : context_.ledger.connections()) {
    for (const Side side : kSides) CheckReplicas(connection, side);
  }
  CheckHolderCounts();
}

std::optional<SwitchSet> ReplicaMonitor::FindAvailableHolders(PortId port, Interval interval) const {
  return FindAvailableHolders(context_.placements.GetPlacement(port), interval);
}

RealTime ReplicaMonitor::GetHoldEnd(PortId port, RealTime time) const {
  const RealTime end = time + kMaxHoldTime;
  if (end > context_.world.now()) return end;
  const bool is_released =
      GetState(port).restored_at <= end &&
      FindAvailableHolders(port, {end - kExchangeTime, end}) == context_.placements.GetPlacement(port).holders;
  return is_released ? end : time + kMaxExtendedHoldTime;
}

bool ReplicaMonitor::AreCommittedHoldersAvailable(PortId port, Interval interval) const {
  if (GetState(port).restored_at > interval.start || context_.placements.GetPlacement(port).is_deleted) return false;
  const std::span<const PortPlacement> placements = context_.placements.GetPlacementsSinceCommit(port);
  const PortPlacement& committed = placements.front();
  if (placements.size() == 1 || committed.binding != placements.back().binding) return false;
  const RealTime change_time = placements[1].changed_at;
  const bool has_wipe = std::ranges::any_of(context_.fleet.switches, [&](const SwitchNode& node) {
    return (committed.holders[node.index()] || committed.host == node.index()) && node.wiped_at() >= change_time;
  });
  return !has_wipe && FindAvailableHolders(committed, {change_time, change_time}) == committed.holders &&
         FindAvailableHolders(committed, interval) == committed.holders;
}

std::optional<SwitchSet> ReplicaMonitor::FindAvailableHolders(const PortPlacement& placement, Interval interval) const {
  const Fleet& fleet = context_.fleet;
  const auto knows_placement = [&](const SwitchNode& node) {
    return fleet.GetCommitSyncTime(node, interval.start) >= context_.placements.GetCommitTime(placement.epoch) &&
           fleet.IsConnected(interval, node);
  };
  if (placement.is_deleted || !placement.host || !knows_placement(fleet.switches[*placement.host])) return std::nullopt;
  const SwitchNode& host = fleet.switches[*placement.host];
  // A host ends its backoff in this time, or gets only one attempt if it pauses. A new process has no backoff.
  const Interval recovery{interval.start - kRecoveryTime, interval.start};
  const bool has_paused = host.started_at() < recovery.start && fleet.HasOutage(recovery, host);
  SwitchSet holders = placement.holders;
  for (const SwitchNode& holder : fleet.switches) {
    if (!holders[holder.index()] || holder.index() == placement.host) continue;
    holders[holder.index()] =
        knows_placement(holder) && !fleet.HasOutage(interval.ExtendStart(kRecoveryTime), holder) &&
        !fleet.HasOutage(interval.ExtendStart(kRecoveryTime), holder, &host) &&
        fleet.HasTimeForRetries(recovery, has_paused ? kRecoveryTime : kSilentRetryInterval, holder, host) &&
        fleet.HasTimeForRetries(interval, kRetryInterval, holder, host);
  }
  return holders;
}

bool ReplicaMonitor::MustBeRestored(PortId port) const {
  const RealTime now = context_.world.now();
  const PortPlacement& placement = context_.placements.GetPlacement(port);
  if (FindAvailableHolders(port, {now - kExchangeTime, now}) == placement.holders) return true;
  const Interval interval{now - kDelistingTime, now};
  const SwitchSet readable = FindAvailableHolders(port, interval).value_or(0) & ports_.at(port).complete_replicas;
  // Two complete replicas, or that of every holder but the silent one.
  return readable.any() && readable.count() >= std::min<size_t>(2, placement.holders.count() - 1) &&
         context_.fleet.CanCommit(interval, context_.fleet.switches[*placement.host]);
}

void ReplicaMonitor::CheckHolderCounts() const {
  const Fleet& fleet = context_.fleet;
  const Interval interval{context_.world.now() - kHolderSelectionTime, context_.world.now()};
  for (const auto& [port, state] : ports_) {
    const PortPlacement& placement = context_.placements.GetPlacement(port);
    const bool is_spread = !context_.editor.has_zone_labels() || HasHolderInEachOtherZone(placement);
    if (placement.is_deleted || (placement.GetOtherHolders().count() >= kHolderCount && is_spread) ||
        state.restored_at > interval.start) {
      continue;
    }
    const bool is_healthy = std::ranges::all_of(fleet.switches, [&](const SwitchNode& node) {
      return fleet.CanCommit(interval, node) && fleet.CanCommunicate(interval, node, fleet.switches[*placement.host]);
    });
    if (is_healthy) {
      context_.world.ReportViolation(
          "replication", interval.end,
          fmt::format("port {} has fewer than {} holders, or none in some zone", ToNumber(port), kHolderCount));
    }
  }
}

void ReplicaMonitor::CheckReplicas(const Connection& connection, Side side) const {
  const End& end = connection.ends[side];
  const SwitchSet holders = GetState(connection.ports[side]).synchronized_holders;
  if (holders.none() || end.changed_at > context_.world.now() - kReplicationTime) return;
  const auto get_contents = [&](size_t host) {
    const std::optional<TrackedCopy>& copy = end.copies[host];
    return end.listed_copies[host] ? std::optional(copy->is_confirmed) : std::nullopt;
  };
  const auto expected = get_contents(*context_.placements.GetPlacement(connection.ports[side]).host);
  for (size_t holder = 0; holder < kSwitchCount; ++holder) {
    if (!holders[holder] || get_contents(holder) == expected) continue;
    context_.ledger.ReportViolation("replication", connection, side,
                                    fmt::format("the replica at switch-{} differs from the table", holder));
  }
}

}  // namespace epochwall::simulator
