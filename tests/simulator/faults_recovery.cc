// The faults of FaultMix::kRecovery.
#include "faults.h"

namespace epochwall::simulator {

// Bursts of faults, most of them at one switch, with time for the fleet to recover in between.
void FaultInjector::ScheduleRecoveryFaults() {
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

SwitchNode& FaultInjector::DrawHostOfVm() {
  const size_t tenant = world_.random().DrawIndex(kTenantCount);
  return fleet_.switches[editor_.GetPlacement(tenant, world_.random().DrawIndex(kSlotCount)).host];
}

void FaultInjector::InjectRecoveryFault(SwitchNode& node) {
  Random& random = world_.random();
  for (SwitchNode& each : fleet_.switches) {
    if (random.DrawChance(0.15)) each.SaveOldFiles();
  }
  if (random.DrawChance(0.3)) StepWallClock(DrawHostOfVm());
  SwitchNode& other = random.DrawElement(fleet_.switches);
  const Duration length = random.DrawDuration(200ms, 3500ms);
  switch (random.DrawIndex(17)) {
    case 0:
    case 1:
      return Crash(node, random.DrawDuration(10ms, 300ms));
    case 2:
      for (SwitchNode& each : fleet_.switches) Crash(each, random.DrawDuration(10ms, 300ms));
      return;
    case 3:
      return random.DrawChance(0.5) ? Crash(other, length) : Pause(other, length);
    case 4:
      if (&node != &other) Cut(node, other, length, random.DrawChance(0.3));
      return;
    case 5:
      return CutFromRelays(node, length);
    case 6:
      return DelayCommits();
    case 7:
    case 8:
      CutFromSwitches(node, length, other.index());
      return DamageFiles(node);
    case 9:
    case 10:
      return WipeSilentSwitch(node);
    case 11:
      return WipeAndRestartWithoutBackups(node);
    case 12:
      return WipeWithinOneEpoch(node);
    case 13:
      DamageFiles(DrawHostOfVm());
      [[fallthrough]];
    default:
      return DamageFiles(node);
  }
}

// Only the other end has the entries, and it may have no lease. No packet asks for them before the restore has ended.
void FaultInjector::WipeSilentSwitch(SwitchNode& node) {
  SwitchNode& peer = DrawHostOfVm();
  CutFromSwitches(node, kMaxRecoveryFaultLength, peer.index());
  if (world_.random().DrawChance(0.3)) CutFromRelays(peer, kMaxRecoveryFaultLength);
  DamageFiles(node, /*wipes=*/true);
  traffic_.SilenceHost(node.index(), world_.random().DrawDuration(1800ms, 3s));
}

// The second process finds a state file with new entries, and only then the backups from before the wipe.
void FaultInjector::WipeAndRestartWithoutBackups(SwitchNode& node) {
  const Duration restart_delay = world_.random().DrawDuration(2s, 3500ms);
  CutFromSwitches(node, restart_delay + world_.random().DrawDuration(0s, 1s), node.index());
  DamageFiles(node, /*wipes=*/true);
  world_.ScheduleAfter(600ms, [this, &node] { traffic_.OpenFlowsOnHost(node.index()); });
  world_.ScheduleAfter(restart_delay, [this, &node] { Crash(node, 50ms); });
}

// The replies of new UDP flows open guesses that no epoch orders against them, and that wall clocks date earlier.
void FaultInjector::WipeWithinOneEpoch(SwitchNode& node) {
  for (ControllerNode& controller : fleet_.controllers) Crash(controller, 3500ms);
  traffic_.OpenUdpFlowsToHost(node.index());
  world_.ScheduleAfter(world_.random().DrawDuration(500ms, 1500ms), [this, &node] {
    world_.Trace("the wall clock of {} steps back by 2 h", node.name());
    node.StepWallClock(-2h);
    CutFromSwitches(node, 2500ms, node.index());
    DamageFiles(node, /*wipes=*/true);
  });
}

// Some switches apply edits seconds before they commit, while the others go on opening connections.
void FaultInjector::DelayCommits() {
  Random& random = world_.random();
  const Duration length = random.DrawDuration(1s, kMaxRecoveryFaultLength);
  SplitRelays(random.DrawIndex(fleet_.relays.size()), 1, length);
  world_.ScheduleAfter(length - 800ms, [this] { traffic_.OpenFlowsOnHost(DrawHostOfVm().index()); });
}

}  // namespace epochwall::simulator
