#include "fleet.h"

#include <algorithm>

namespace epochwall::simulator {
namespace {

constexpr size_t kControllerCount = 2;

}  // namespace

Fleet::Fleet(World& world) : network(world), etcd(world), nodes{&etcd} {
  deployment.has_small_limits = world.random().DrawChance(0.5);
  deployment.rolls_back_etcd = world.random().DrawChance(0.1);
  const size_t relay_count = world.random().DrawChance(0.1) ? 5 : 3;
  for (size_t index = 0; index < relay_count; ++index) {
    proto::Relay& relay = deployment.relays.emplace_back();
    relay.set_name(fmt::format("relay-{}", index));
    relay.set_address(fmt::format("127.2.0.{}:6640", index + 1));
    nodes.push_back(&relays.emplace_back(deployment, relay.name()));
  }
  const size_t leaf_count = world.random().DrawChance(0.4) ? 1 + world.random().DrawIndex(2) : 0;
  for (size_t index = 0; index < leaf_count; ++index) {
    proto::Relay& leaf = deployment.leaves.emplace_back();
    leaf.set_name(fmt::format("leaf-{}", index));
    nodes.push_back(&leaves.emplace_back(deployment, leaf.name()));
  }
  for (size_t index = 0; index < kControllerCount; ++index) {
    nodes.push_back(&controllers.emplace_back(deployment, etcd, index));
  }
  for (size_t index = 0; index < kSwitchCount; ++index) nodes.push_back(&switches.emplace_back(deployment, index));
  for (size_t index = 0; index < world.profile().gateway_count; ++index)
    nodes.push_back(&gateways.emplace_back(deployment, kSwitchCount + index, /*is_gateway=*/true));
}

void Fleet::RecordOutage(Duration duration, const Node& node, const Node* peer) {
  const RealTime now = network.world().now();
  std::vector<Interval>& intervals = outages_[MakeKey(node, peer)];
  if (intervals.empty() || intervals.back().end < now) intervals.push_back({now, now});
  intervals.back().end = std::max(intervals.back().end, now + duration);
}

bool Fleet::HasOutage(Interval interval, const Node& node, const Node* peer) const {
  const auto entry = outages_.find(MakeKey(node, peer));
  if (entry == outages_.end()) return false;
  const auto outage = std::ranges::lower_bound(entry->second, interval.start, {}, &Interval::end);
  return outage != entry->second.end() && outage->start <= interval.end;
}

bool Fleet::HasOutageThroughout(Interval interval, const Node& node, const Node* peer) const {
  const auto entry = outages_.find(MakeKey(node, peer));
  if (entry == outages_.end()) return false;
  const auto outage = std::ranges::lower_bound(entry->second, interval.end, {}, &Interval::end);
  return outage != entry->second.end() && outage->start <= interval.start;
}

bool Fleet::HasTimeForRetries(Interval interval, Duration retry_interval, const Node& first, const Node& second) const {
  const auto entry = loss_times_.find(MakeKey(first, &second));
  if (entry == loss_times_.end()) return true;
  const auto loss_count =
      std::ranges::upper_bound(entry->second, interval.end) - std::ranges::lower_bound(entry->second, interval.start);
  // The first attempt may have to wait for the timer too.
  return loss_count == 0 || (loss_count + 1) * retry_interval <= interval.end - interval.start;
}

bool Fleet::CanCommunicate(Interval interval, const Node& first, const Node& second) const {
  return !HasOutage(interval, first) && !HasOutage(interval, second) && !HasOutage(interval, first, &second);
}

bool Fleet::IsConnected(Interval interval, const SwitchNode& node) const {
  return AreAllRelaysAvailable(interval, node) || ReachesWorkingRelay(interval.ExtendStart(kRecoveryTime), node);
}

bool Fleet::CanCommit(Interval interval, const SwitchNode& node) const {
  const Interval recent = interval.ExtendStart(kRecoveryTime);
  return etcd_full_until_ < recent.start && AreAllRelaysAvailable(interval, node) &&
         std::ranges::all_of(
             controllers,
             [&](const Node& controller) {
               const auto is_reachable = [&](const Node& other) { return CanCommunicate(recent, controller, other); };
               return is_reachable(etcd) && std::ranges::all_of(relays, is_reachable);
             });
}

void Fleet::UpdateSyncTimes() {
  const RealTime now = network.world().now();
  const Interval recent{now - kDeadline, now};
  const auto failed_count = std::ranges::count_if(relays, [&](const Node& relay) { return HasOutage(recent, relay); });
  const bool has_quorum = 2 * failed_count < std::ssize(relays) && !HasRelayCut(recent);
  if (!IsHeldByMajority(stored_epoch_)) commits_stalled_at_ = now;
  stored_epoch_ = etcd.GetHeadEpoch();
  for (const SwitchNode& node : switches) {
    Sync sync = FindSync(node, now);
    // A switch that lost state may need an uncommitted epoch, which its relay may lack.
    if (sync.applied_until == RealTime::min() && (!has_quorum || commits_stalled_at_ >= now - kRecoveryTime)) continue;
    if (AreAllRelaysAvailable({now, now}, node)) {
      sync.applied_until = sync.committed_until = now - kExchangeTime;
    } else if (ReachesWorkingRelay(recent, node)) {
      if (has_quorum) sync.committed_until = std::max(sync.committed_until, recent.start);
      sync.applied_until = std::max(sync.applied_until, recent.start);
    }
    sync.time = now;
    syncs_[node.index()].push_back(sync);
  }
}

Fleet::Sync Fleet::FindSync(const SwitchNode& node, RealTime time) const {
  const std::vector<Sync>& syncs = syncs_[node.index()];
  const auto next = std::ranges::upper_bound(syncs, time, {}, &Sync::time);
  return next != syncs.begin() && next[-1].time > node.GetStateLossTime() ? next[-1] : Sync();
}

bool Fleet::IsHeldByMajority(Epoch epoch) const {
  return 2 * std::ranges::count_if(relays, [&](const RelayNode& relay) { return relay.HasEpoch(epoch); }) >
         std::ssize(relays);
}

bool Fleet::HasRelayCut(Interval interval) const {
  for (auto relay = relays.begin(); relay != relays.end(); ++relay) {
    if (std::any_of(relays.begin(), relay, [&](const Node& other) { return HasOutage(interval, *relay, &other); }))
      return true;
  }
  return false;
}

bool Fleet::HasLeafOutage(Interval interval, const SwitchNode& node) const {
  return std::ranges::any_of(leaves, [&](const Node& leaf) {
    return HasOutage(interval, leaf) || HasOutage(interval, leaf, &node) ||
           std::ranges::any_of(relays, [&](const Node& relay) { return HasOutage(interval, leaf, &relay); });
  });
}

// Then a restarted switch needs no failover.
bool Fleet::AreAllRelaysAvailable(Interval interval, const SwitchNode& node) const {
  const Interval recent = interval.ExtendStart(kRecoveryTime);
  return !HasOutage(interval.ExtendStart(kExchangeTime), node) && !HasRelayCut(recent) &&
         !HasLeafOutage(recent, node) && std::ranges::none_of(relays, [&](const Node& relay) {
           return HasOutage(recent, relay) || HasOutage(recent, relay, &node);
         });
}

bool Fleet::ReachesWorkingRelay(Interval interval, const SwitchNode& node) const {
  return std::ranges::any_of(relays, [&](const RelayNode& relay) {
    const auto is_reachable = [&](const Node& other) { return CanCommunicate(interval, relay, other); };
    const auto is_write_based_lease = [&](const Node& controller) {
      return is_reachable(controller) && CanCommunicate(interval, controller, etcd);
    };
    return is_reachable(node) && (2 * std::ranges::count_if(relays, is_reachable) > std::ssize(relays) ||
                                  std::ranges::any_of(controllers, is_write_based_lease));
  });
}

}  // namespace epochwall::simulator
