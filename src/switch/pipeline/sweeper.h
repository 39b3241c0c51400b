// Frees what no packet will: idle entries, entries of deleted ports, acknowledged tombstones, old fragments and sparse
// pages. No verdict depends on it, because a lookup checks the same conditions. A port whose ended entries
// keep new ones out is swept ahead of its turn.
#pragma once

#include "switch/pipeline/core.h"

namespace epochwall::datapath {

class Sweeper {
 public:
  explicit Sweeper(Core& core)
      : core_(core), table_(core.context.table), next_round_(core.context.now + kRoundInterval) {}

  void Tick();
  Instant GetNextDeadline() const {
    if (!urgent_ports_.empty()) return core_.context.now;
    return remaining_slot_count_ > 0 || next_compacted_port_ || table_.NeedsMaintenance(core_.context.shard_index)
               ? core_.context.now
               : std::min(next_round_, core_.tracker.awaits_sweep() ? next_urgent_pass_ : Instant::max());
  }
  // The round is unfinished after half of its interval.
  bool IsOverdue() const { return remaining_slot_count_ > 0 && core_.context.now > next_round_ - kRoundInterval / 2; }

 private:
  static constexpr Duration kRoundInterval = 1s;

  struct UrgentPort {
    PortId id{};
    std::optional<Epoch> unswept_epoch;
    Instant earliest_expiry{};
    uint32_t cursor = 0;
  };

  void MaintainPort(LocalPort& port);
  void StartUrgentPass();
  void SweepUrgentPort();
  void SweepSlots();
  void SweepEntry(conntrack::Partition& partition, Slot slot);
  void ExpireFragments(LocalPort& port);
  void ExpireRoutingState(LocalPort& port);
  void CompactPartitions();

  Core& core_;
  conntrack::Table& table_;
  Instant next_round_;
  std::vector<UrgentPort> urgent_ports_;  // The last is being swept.
  Instant urgent_start_time_{};
  Instant next_urgent_pass_{};
  Slot cursor_ = 0;
  Slot remaining_slot_count_ = 0;
  std::optional<PortId> next_compacted_port_;
};

}  // namespace epochwall::datapath
