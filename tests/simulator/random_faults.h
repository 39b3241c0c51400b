// Draws faults, and sequences of them.
#pragma once

#include "simulation.h"
#include "traffic.h"

namespace epochwall::simulator {

class RandomFaults {
 public:
  RandomFaults(Simulation& simulation, Traffic& traffic);

  // Injects faults until `duration` has passed. Returns the time at which the last of them will have ended.
  RealTime ScheduleFaults(Duration duration);

 private:
  static constexpr Duration kMaxRecoveryFaultLength = 5s;
  static constexpr Duration kMaxZoneFaultLength = 8s;

  void ScheduleRecoveryFaults();
  void InjectFault();
  void InjectRecoveryFault(SwitchNode& node);
  void WipeAndRestartWithoutHolders(SwitchNode& node);
  void WipeWithoutControllers(SwitchNode& node);
  // Faults that are timed against opens, a flood, migrations or each other.
  void InjectTimedFault(SwitchNode& node);
  void InterruptOpens(SwitchNode& node);
  void FloodDuringRestore(SwitchNode& node);
  void EvacuateHost(SwitchNode& node);
  void EvacuatePeerOfCutOffHost(SwitchNode& node);
  void WipeAllButOneSilentSwitch(SwitchNode& node);
  void MigrateVms(const SwitchNode& source);
  void DelayCommits();
  void ScheduleZoneFaults();
  std::vector<Node*> ListZoneNodes(size_t zone) const;
  void InjectZoneFault(Duration length);
  void EvacuateFromSilentHolders(Duration length);
  void EvacuateAndOpenFlows(SwitchNode& node, Duration length);
  void InjectLeaseFault();
  void DelayGrantsAndCut();
  void WipeSilentSwitch(SwitchNode& node);
  void PauseBeforeDelivery(SwitchNode& node, Duration duration);
  void StallPolicyBuilds(SwitchNode& node, Duration duration, bool follows_minority_relay);
  void InjectSwitchFault();
  void InjectControlFault();
  void InjectLeafFault();
  void DamageFiles(SwitchNode& node, bool wipes = false);
  void WipeSwitchWithoutHolders(Duration duration);
  void SplitRelays(size_t first_index, size_t near_count, Duration duration);
  void PartitionRelays(int round_count);
  void LoseAcknowledgement();
  void StallSwitchOnMinorityRelay(SwitchNode& node, Duration duration);
  void RollBackEtcd();
  SwitchNode& DrawHostOfVm();
  Duration DrawLength() { return world_.random().DrawDuration(200ms, 6s); }

  Fleet& fleet_;
  World& world_;
  Editor& editor_;
  Faults& faults_;
  Traffic& traffic_;
  RealTime end_time_{};
  size_t loss_count_ = 0;  // Of tables, since all switches last ran.
};

}  // namespace epochwall::simulator
