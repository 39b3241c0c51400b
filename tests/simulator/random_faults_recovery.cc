// The faults of FaultMix::kRecovery.
#include "random_faults.h"

namespace epochwall::simulator {

// Bursts of faults, most of them at one switch, with time for the fleet to recover in between.
void RandomFaults::ScheduleRecoveryFaults() {
  Random& random = world_.random();
  for (RealTime time = world_.now() + 1s; time < end_time_; time += random.DrawDuration(1s, 4s)) {
    SwitchNode& focus = DrawHostOfVm();
    const Duration max_gap = random.DrawDuration(100ms, 1s);
    for (size_t count = 2 + random.DrawIndex(5); count > 0 && time < end_time_; --count) {
      world_.ScheduleAt(
          time, [this, &focus] { InjectRecoveryFault(world_.random().DrawChance(0.5) ? focus : DrawHostOfVm()); });
      time += random.DrawDuration(0s, max_gap);
    }
  }
}

SwitchNode& RandomFaults::DrawHostOfVm() {
  const size_t tenant = world_.random().DrawIndex(kTenantCount);
  return fleet_.switches[editor_.GetAttachment(tenant, world_.random().DrawIndex(kSlotCount)).settings.host];
}

void RandomFaults::InjectRecoveryFault(SwitchNode& node) {
  Random& random = world_.random();
  for (SwitchNode& each : fleet_.switches) {
    if (random.DrawChance(0.15)) each.SaveOldPolicyCache();
  }
  if (random.DrawChance(0.3)) {
    Node& host = DrawHostOfVm();
    faults_.StepWallClock(host, random.DrawDuration(-1h, 1h));
  }
  SwitchNode& other = random.DrawElement(fleet_.switches);
  const Duration length = random.DrawDuration(200ms, 3500ms);
  if (random.DrawChance(0.2)) InjectTimedFault(random.DrawChance(0.5) ? node : DrawHostOfVm());
  switch (random.DrawIndex(17)) {
    case 0:
    case 1:
      return faults_.Crash(node, random.DrawDuration(10ms, 300ms));
    case 2:
      for (SwitchNode& each : fleet_.switches) faults_.Crash(each, random.DrawDuration(10ms, 300ms));
      return;
    case 3:
      return random.DrawChance(0.5) ? faults_.Crash(other, length) : faults_.Pause(other, length);
    case 4:
      if (&node != &other) faults_.Cut(node, other, length, random.DrawChance(0.3));
      return;
    case 5:
      return faults_.CutFromRelays(node, length);
    case 6:
      return DelayCommits();
    case 7:
    case 8:
      faults_.CutFromSwitches(node, length, other.index());
      return DamageFiles(node);
    case 9:
    case 10:
      return WipeSilentSwitch(node);
    case 11:
      return WipeAndRestartWithoutHolders(node);
    case 12:
      return WipeWithoutControllers(node);
    case 13:
      DamageFiles(DrawHostOfVm());
      [[fallthrough]];
    default:
      return DamageFiles(node);
  }
}

// Only the other end has the entries, and it may have no lease. No packet asks for them before the restore has ended.
void RandomFaults::WipeSilentSwitch(SwitchNode& node) {
  SwitchNode& peer = DrawHostOfVm();
  faults_.CutFromSwitches(node, kMaxRecoveryFaultLength, peer.index());
  if (world_.random().DrawChance(0.3)) faults_.CutFromRelays(peer, kMaxRecoveryFaultLength);
  DamageFiles(node, /*wipes=*/true);
  traffic_.SilenceHost(node.index(), world_.random().DrawDuration(1800ms, 3s));
}

// The second process finds a table whose restore has not ended.
void RandomFaults::WipeAndRestartWithoutHolders(SwitchNode& node) {
  const Duration restart_delay = world_.random().DrawDuration(2s, 3500ms);
  faults_.CutFromSwitches(node, restart_delay + world_.random().DrawDuration(0s, 1s), node.index());
  DamageFiles(node, /*wipes=*/true);
  world_.ScheduleAfter(600ms, [this, &node] { traffic_.OpenFlowsOnHost(node.index()); });
  world_.ScheduleAfter(restart_delay, [this, &node] { faults_.Crash(node, 50ms); });
}

// The replies of new UDP flows reach a switch that can neither read its holders nor have them delisted.
void RandomFaults::WipeWithoutControllers(SwitchNode& node) {
  for (ControllerNode& controller : fleet_.controllers) faults_.Crash(controller, 3500ms);
  traffic_.OpenUdpFlowsToHost(node.index());
  world_.ScheduleAfter(world_.random().DrawDuration(500ms, 1500ms), [this, &node] {
    faults_.StepWallClock(node, -2h);
    faults_.CutFromSwitches(node, 2500ms, node.index());
    DamageFiles(node, /*wipes=*/true);
  });
}

void RandomFaults::InjectTimedFault(SwitchNode& node) {
  switch (world_.random().DrawIndex(7)) {
    case 0:
    case 1:
      return InterruptOpens(node);
    case 2:
      return FloodDuringRestore(node);
    case 3:
      return WipeAllButOneSilentSwitch(node);
    case 4:
      return EvacuatePeerOfCutOffHost(node);
    default:
      return EvacuateHost(node);
  }
}

void RandomFaults::InterruptOpens(SwitchNode& node) {
  traffic_.OpenFlowsOnHost(node.index());
  world_.ScheduleAfter(world_.random().DrawDuration(0s, 30ms), [this, &node] {
    Random& random = world_.random();
    if (random.DrawChance(0.2)) return faults_.Crash(node, 10ms);
    if (random.DrawChance(0.2)) return MigrateVms(node);
    DamageFiles(random.DrawChance(0.7) ? node : DrawHostOfVm(), /*wipes=*/true);
  });
}

// One silent holder prolongs the restore.
void RandomFaults::FloodDuringRestore(SwitchNode& node) {
  constexpr size_t kPacketCount = 3000;
  SwitchNode& holder = world_.random().DrawElement(fleet_.switches);
  if (&holder != &node) faults_.Cut(node, holder, kMaxRecoveryFaultLength);
  if (world_.random().DrawChance(0.5)) {
    for (ControllerNode& controller : fleet_.controllers) faults_.Crash(controller, 2s);
  }
  DamageFiles(node, /*wipes=*/true);
  world_.ScheduleAfter(world_.random().DrawDuration(100ms, 700ms),
                       [this, &node] { traffic_.FloodFromHost(node.index(), kPacketCount); });
}

void RandomFaults::EvacuateHost(SwitchNode& node) {
  Random& random = world_.random();
  const Duration length = random.DrawDuration(1s, kMaxRecoveryFaultLength);
  if (random.DrawChance(0.4)) {
    random.DrawChance(0.7) ? faults_.Crash(node, length) : faults_.Pause(node, length);
  } else {
    faults_.CutFromRelays(node, length);
    if (random.DrawChance(0.5)) faults_.CutFromSwitches(node, length, node.index());
  }
  world_.ScheduleAfter(random.DrawDuration(0s, 500ms), [this, &node] { MigrateVms(node); });
}

// Only an announcement tells `node` where those VMs are.
void RandomFaults::EvacuatePeerOfCutOffHost(SwitchNode& node) {
  SwitchNode& peer = DrawHostOfVm();
  faults_.CutFromRelays(node, kMaxRecoveryFaultLength);
  faults_.Crash(peer, kMaxRecoveryFaultLength);
  MigrateVms(peer);
}

// The silent one must not be delisted, since it has the only complete replicas.
void RandomFaults::WipeAllButOneSilentSwitch(SwitchNode& node) {
  faults_.Crash(node, world_.random().DrawDuration(500ms, 2s));
  for (SwitchNode& other : fleet_.switches) {
    if (&other != &node) DamageFiles(other, /*wipes=*/true);
  }
}

void RandomFaults::MigrateVms(const SwitchNode& source) {
  Random& random = world_.random();
  size_t target = source.index();
  for (size_t index = 0; index < kTenantCount * kSlotCount; ++index) {
    if (editor_.GetAttachment(index / kSlotCount, index % kSlotCount).settings.host != source.index()) continue;
    if (target == source.index() || random.DrawChance(0.5)) {
      target = (source.index() + 1 + random.DrawIndex(kSwitchCount - 1)) % kSwitchCount;
    }
    editor_.Migrate(index / kSlotCount, index % kSlotCount, target);
  }
}

// Some switches apply edits seconds before they commit, while the others go on opening connections.
void RandomFaults::DelayCommits() {
  Random& random = world_.random();
  const Duration length = random.DrawDuration(1s, kMaxRecoveryFaultLength);
  SplitRelays(random.DrawIndex(fleet_.relays.size()), 1, length);
  world_.ScheduleAfter(length - 800ms, [this] { traffic_.OpenFlowsOnHost(DrawHostOfVm().index()); });
}

}  // namespace epochwall::simulator
