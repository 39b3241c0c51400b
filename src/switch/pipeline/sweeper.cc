#include "switch/pipeline/sweeper.h"

namespace epochwall::datapath {
namespace {

constexpr Slot kRoundsPerPass = 8;
constexpr Slot kSlotsPerTick = 1024;

}  // namespace

void Sweeper::Tick() {
  const conntrack::Table& table = core_.tracker.table();
  if (core_.context.time.now >= next_round_) {
    next_round_ = core_.context.time.now + kRoundInterval;
    remaining_slots_ = table.size() == 0 ? 0 : table.GetSlotLimit() / kRoundsPerPass;
    SweepPorts();
  }
  const Slot slot_count = std::min(remaining_slots_, kSlotsPerTick);
  remaining_slots_ -= slot_count;
  for (Slot count = 0; count < slot_count; ++count) {
    if (++cursor_ >= table.GetSlotLimit()) cursor_ = 0;
    if (table.IsLive(cursor_)) SweepSlot(cursor_);
  }
}

bool Sweeper::HasDeparted(const LocalPort& port) const {
  return !port.IsBound() && (port.is_deleted || core_.tracker.clock() - port.unbound_at > kDepartedPortSeconds);
}

void Sweeper::SweepSlot(Slot slot) {
  Tracker& tracker = core_.tracker;
  LocalPort& port = *core_.ports.Find(tracker.table().GetEntry(slot).port);
  // Without a packet, a blocked entry would not notice that it is allowed again, and its timeout would run on.
  const bool may_be_unblocked = tracker.MayResume(port, slot) && tracker.IsStale(port, slot);
  if (may_be_unblocked || tracker.IsExpired(slot)) {
    tracker.Revalidate(port, slot);
  } else if (HasDeparted(port) ||
             (port.IsBound() && tracker.IsStale(port, slot) && tracker.IsRemotePortDeleted(slot))) {
    tracker.Erase(port, slot);
  }
}

void Sweeper::SweepPorts() {
  std::vector<PortId> departed;
  for (auto& [id, port] : core_.ports.ports()) {
    if (port.fragments) {
      for (size_t count = port.fragments->Expire(core_.context.time.now); count > 0; --count) {
        core_.drops.Record({DropReason::kFragmentTimeout}, {&port, id});
      }
      if (port.fragments->empty()) port.fragments.reset();
    }
    if (port.entry_count == 0 && HasDeparted(port)) departed.push_back(id);
  }
  for (const PortId id : departed) core_.ports.Erase(id);
}

}  // namespace epochwall::datapath
