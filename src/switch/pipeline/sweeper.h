// Frees what no packet will: idle entries, entries of deleted ports, old fragments and departed ports.
// No verdict depends on it, because a lookup checks the same conditions.
#pragma once

#include "switch/pipeline/core.h"

namespace epochwall::datapath {

class Sweeper {
 public:
  // How long a port that has left keeps its entries here, for its next host to fetch, and has its packets redirected.
  static constexpr uint32_t kDepartedPortSeconds = 30;

  explicit Sweeper(Core& core) : core_(core), next_round_(core.context.time.now + kRoundInterval) {}

  void Tick();
  Instant GetNextDeadline() const { return remaining_slots_ > 0 ? core_.context.time.now : next_round_; }

 private:
  static constexpr Duration kRoundInterval = 1s;

  bool HasDeparted(const LocalPort& port) const;
  void SweepSlot(Slot slot);
  void SweepPorts();

  Core& core_;
  Instant next_round_;
  Slot cursor_ = 0;
  Slot remaining_slots_ = 0;
};

}  // namespace epochwall::datapath
