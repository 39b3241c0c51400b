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
  Faults(Fleet& fleet, Oracle& oracle) : fleet_(fleet), world_(fleet.network.world()), oracle_(oracle) {}

  void Crash(Node& node, Duration duration);
  void CrashAndDamage(SwitchNode& node, Duration duration, Damage damage);
  void Pause(Node& node, Duration duration);
  void Cut(Node& first, Node& second, Duration duration, bool is_one_way = false);
  void CutFromRelays(SwitchNode& node, Duration duration, bool is_one_way = false);
  void CutFromSwitches(SwitchNode& node, Duration duration, size_t spared_index);
  void StepWallClock(Node& node, Duration step);

 private:
  Fleet& fleet_;
  World& world_;
  Oracle& oracle_;
};

}  // namespace epochwall::simulator
