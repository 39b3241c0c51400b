// The primitive faults. Each logs its outage.
#pragma once

#include "oracle/oracle.h"

namespace epochwall::simulator {

enum class Damage {
  kTruncatedPolicyCache,
  kOldPolicyCache,
  // The rest destroy the table.
  kOldToken,
  kOldStateDirectory,
  kEmptyStateDirectory,
};

class Faults {
 public:
  using WipeHandler = std::function<void(const SwitchNode&)>;

  Faults(Fleet& fleet, WipeHandler handle_wipe)
      : fleet_(fleet), world_(fleet.network.world()), handle_wipe_(std::move(handle_wipe)) {}

  void Crash(Node& node, Duration duration);
  void CrashAndDamage(SwitchNode& node, Duration duration, Damage damage);
  void Pause(Node& node, Duration duration);
  void Cut(Node& first, Node& second, Duration duration, bool is_one_way = false);
  void CutFromRelays(SwitchNode& node, Duration duration, bool is_one_way = false);
  void CutFromSwitches(SwitchNode& node, Duration duration, size_t spared_index);
  void StepWallClock(Node& node, Duration step);
  // If the profile has them. They are no outages.
  void ScheduleHandovers(Duration period);

 private:
  Fleet& fleet_;
  World& world_;
  WipeHandler handle_wipe_;
};

}  // namespace epochwall::simulator
