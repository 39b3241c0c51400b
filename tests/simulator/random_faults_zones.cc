// The faults of FaultMix::kZones.
#include "random_faults.h"

namespace epochwall::simulator {

// One correlated failure at a time, with other faults during it. Each outlasts a deferral or a holder's replacement.
void RandomFaults::ScheduleZoneFaults() {
  Random& random = world_.random();
  for (RealTime time = world_.now() + 1500ms; time < end_time_;) {
    const Duration length = random.DrawDuration(2500ms, kMaxZoneFaultLength);
    world_.ScheduleAt(time, [this, length] {
      world_.random().DrawChance(0.5) ? InjectZoneFault(length) : EvacuateFromSilentHolders(length);
    });
    for (size_t count = random.DrawIndex(3); count > 0; --count) {
      world_.ScheduleAt(std::min(time + random.DrawDuration(2s, length + 500ms), end_time_), [this] {
        SwitchNode& node = DrawHostOfVm();
        world_.random().DrawChance(0.3) ? MigrateVms(node) : InjectRecoveryFault(node);
      });
    }
    time += length + random.DrawDuration(500ms, 7s);
  }
}

// The simulator's etcd stands for a majority of the members, so it is in no zone.
std::vector<Node*> RandomFaults::ListZoneNodes(size_t zone) const {
  std::vector<Node*> nodes;
  const auto add_nodes = [&](auto& role_nodes) {
    for (size_t index = zone; index < role_nodes.size(); index += kZoneCount) nodes.push_back(&role_nodes[index]);
  };
  add_nodes(fleet_.controllers);
  add_nodes(fleet_.relays);
  add_nodes(fleet_.leaves);
  add_nodes(fleet_.switches);
  return nodes;
}

void RandomFaults::InjectZoneFault(Duration length) {
  Random& random = world_.random();
  const size_t zone = random.DrawIndex(kZoneCount);
  const std::vector<Node*> members = ListZoneNodes(zone);
  const bool is_partition = random.DrawChance(0.5);
  const bool is_one_way = random.DrawChance(0.4);
  const bool wipes = !is_partition && random.DrawChance(0.6);
  for (size_t index = zone; index < kSwitchCount; index += kZoneCount) {
    SwitchNode& node = fleet_.switches[index];
    if (wipes) faults_.CrashAndDamage(node, length, Damage::kEmptyStateDirectory);
    if (random.DrawChance(0.5)) EvacuateAndOpenFlows(node, length);
  }
  for (Node* const member : members) {
    if (!is_partition) faults_.Crash(*member, length);
    for (Node* const other : fleet_.nodes) {
      if (is_partition && std::ranges::count(members, other) == 0) faults_.Cut(*member, *other, length, is_one_way);
    }
  }
}

// The new hosts can read only one complete replica, so their handshakes need a deferral.
void RandomFaults::EvacuateFromSilentHolders(Duration length) {
  Random& random = world_.random();
  SwitchNode& host = DrawHostOfVm();
  std::vector<SwitchNode*> others;
  for (SwitchNode& node : fleet_.switches) {
    if (&node != &host) others.insert(others.begin() + random.DrawIndex(others.size() + 1), &node);
  }
  for (SwitchNode* const node : {&host, others[0]}) {
    if (random.DrawChance(0.5)) {
      faults_.Crash(*node, length);
    } else {
      faults_.CutFromSwitches(*node, length, node->index());
      if (random.DrawChance(0.7)) faults_.CutFromRelays(*node, length);
    }
  }
  for (size_t index = 1; index < 2 + random.DrawIndex(3); ++index)
    faults_.CrashAndDamage(*others[index], 50ms, Damage::kEmptyStateDirectory);
  EvacuateAndOpenFlows(host, length);
}

void RandomFaults::EvacuateAndOpenFlows(SwitchNode& node, Duration length) {
  world_.ScheduleAfter(world_.random().DrawDuration(0s, 500ms), [this, &node] { MigrateVms(node); });
  for (Duration delay = 1s; delay < length; delay += 1s) {
    world_.ScheduleAfter(delay, [this] { traffic_.ReopenTcpConnections(0.1); });
  }
}

}  // namespace epochwall::simulator
