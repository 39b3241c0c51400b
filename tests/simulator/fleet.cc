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
  for (size_t index = 0; index < kControllerCount; ++index) {
    nodes.push_back(&controllers.emplace_back(deployment, etcd, index));
  }
  for (size_t index = 0; index < kSwitchCount; ++index) nodes.push_back(&switches.emplace_back(deployment, index));
}

void Fleet::RecordOutage(Duration duration, const Node& node, const Node* peer) {
  const RealTime now = network.world().now();
  std::vector<Interval>& intervals = outages_[MakeKey(node, peer)];
  if (intervals.empty() || intervals.back().end < now) intervals.push_back({now, now});
  intervals.back().end = std::max(intervals.back().end, now + duration);
}

bool Fleet::HasOutage(Interval interval, const Node& node, const Node* peer) const {
  const auto entry = outages_.find(MakeKey(node, peer));
  return entry != outages_.end() && std::ranges::any_of(entry->second, [&](const Interval& outage) {
           return outage.start <= interval.end && interval.start <= outage.end;
         });
}

bool Fleet::CanCommunicate(Interval interval, const Node& first, const Node& second) const {
  return !HasOutage(interval, first) && !HasOutage(interval, second) && !HasOutage(interval, first, &second);
}

bool Fleet::HasSwitchOutage(Interval interval) const {
  return std::ranges::any_of(switches, [&](const SwitchNode& node) {
    return HasOutage(interval, node) ||
           std::ranges::any_of(switches, [&](const SwitchNode& peer) { return HasOutage(interval, node, &peer); });
  });
}

bool Fleet::IsConnected(Interval interval, const SwitchNode& node) const {
  return std::ranges::any_of(relays, [&](const RelayNode& relay) {
    const auto is_reachable = [&](const Node& other) { return CanCommunicate(interval, relay, other); };
    const auto is_etcd_root = [&](const Node& controller) {
      return is_reachable(controller) && CanCommunicate(interval, controller, etcd);
    };
    return is_reachable(node) && (2 * std::ranges::count_if(relays, is_reachable) > std::ssize(relays) ||
                                  std::ranges::any_of(controllers, is_etcd_root));
  });
}

}  // namespace epochwall::simulator
