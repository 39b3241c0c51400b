// Draws and injects faults, and logs each as an outage.
#pragma once

#include "copy_tracker.h"
#include "traffic.h"

namespace epochwall::simulator {

class FaultInjector {
 public:
  FaultInjector(Fleet& fleet, Editor& editor, Traffic& traffic, CopyTracker& copies);

  // Injects faults until `duration` has passed. Returns the time at which the last of them will have ended.
  RealTime ScheduleFaults(Duration duration);
  // Call every 100 ms: extends the outages of nodes that run but have not caught up.
  void RecordRecoveries();

 private:
  static constexpr Duration kMaxRecoveryFaultLength = 5s;

  void ScheduleRecoveryFaults();
  void InjectFault();
  void InjectRecoveryFault(SwitchNode& node);
  void WipeAndRestartWithoutBackups(SwitchNode& node);
  void WipeWithinOneEpoch(SwitchNode& node);
  void DelayCommits();
  void InjectLeaseFault();
  void DelayGrantsAndCut();
  void WipeSilentSwitch(SwitchNode& node);
  void PauseBeforeDelivery(SwitchNode& node, Duration duration);
  void StallPolicyBuilds(SwitchNode& node, Duration duration, bool follows_minority_relay);
  void CutFromRelays(SwitchNode& node, Duration duration, bool is_one_way = false);
  void StepWallClock(Node& node);
  void InjectSwitchFault();
  void InjectControlFault();
  void Crash(Node& node, Duration duration);
  void Pause(Node& node, Duration duration);
  void Cut(Node& first, Node& second, Duration duration, bool is_one_way);
  void DamageFiles(SwitchNode& node, bool wipes = false);
  void WipeSwitchWithoutBackups(Duration duration);
  void CutFromSwitches(SwitchNode& node, Duration duration, size_t spared_index);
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
  Traffic& traffic_;
  CopyTracker& copies_;
  RealTime end_time_{};
  size_t loss_count_ = 0;               // Of switches' files, since the fleet was last whole.
  std::vector<Epoch> required_epochs_;  // By switch: what it had to relearn after losing its policy cache.
};

}  // namespace epochwall::simulator
