#include "random_faults.h"

namespace epochwall::simulator {
namespace {

// No fault lasts longer, not even three partitions in a row.
constexpr Duration kMaxFaultLength = 7500ms;
constexpr Duration kMaxLeafFaultLength = 3s;

}  // namespace

RandomFaults::RandomFaults(Simulation& simulation, Traffic& traffic)
    : fleet_(simulation.fleet),
      world_(simulation.world),
      editor_(simulation.editor),
      faults_(simulation.faults),
      traffic_(traffic) {}

RealTime RandomFaults::ScheduleFaults(Duration duration) {
  Random& random = world_.random();
  end_time_ = world_.now() + duration;
  faults_.ScheduleHandovers(duration);
  for (RealTime time = world_.now() + 1s; !fleet_.leaves.empty();) {
    time += random.DrawDuration(0s, 12s);
    if (time + kMaxLeafFaultLength >= end_time_) break;
    world_.ScheduleAt(time, [this] { InjectLeafFault(); });
  }
  if (world_.profile().fault_mix == FaultMix::kRecovery) {
    ScheduleRecoveryFaults();
    return end_time_ + kMaxRecoveryFaultLength;
  }
  if (world_.profile().fault_mix == FaultMix::kZones) {
    ScheduleZoneFaults();
    return end_time_ + kMaxZoneFaultLength;
  }
  const bool tests_leases = world_.profile().fault_mix == FaultMix::kLeases;
  const Duration min_gap = tests_leases ? 2s : 0s;
  const Duration max_gap = min_gap + random.DrawDuration(1500ms, 5s);
  for (RealTime time = world_.now() + 1s; time < end_time_; time += random.DrawDuration(min_gap, max_gap)) {
    world_.ScheduleAt(time, [this, tests_leases] { tests_leases ? InjectLeaseFault() : InjectFault(); });
  }
  return end_time_ + kMaxFaultLength;
}

void RandomFaults::InjectFault() {
  Random& random = world_.random();
  if (random.DrawChance(0.3)) {
    for (SwitchNode& node : fleet_.switches) node.SaveOldPolicyCache();
    if (!fleet_.deployment.rolls_back_etcd) fleet_.etcd.SaveOldDisk();
  }
  if (random.DrawChance(0.1)) {
    Node& node = *random.DrawElement(fleet_.nodes);
    faults_.StepWallClock(node, random.DrawDuration(-1h, 1h));
  }
  if (random.DrawChance(0.55)) return InjectSwitchFault();
  if (fleet_.deployment.rolls_back_etcd) return RollBackEtcd();
  InjectControlFault();
}

void RandomFaults::InjectLeaseFault() {
  SwitchNode& node = DrawHostOfVm();
  const Duration length = world_.random().DrawDuration(2s, 5s);
  switch (world_.random().DrawIndex(7)) {
    case 0:
      return DelayGrantsAndCut();
    case 1:
      return PauseBeforeDelivery(node, length);
    case 2:
      return faults_.CutFromRelays(node, length);
    case 3:
      return StallPolicyBuilds(node, length, /*follows_minority_relay=*/true);
    case 4:
      return PartitionRelays(3);
    default:
      return LoseAcknowledgement();
  }
}

// Each switch's last grant arrives late, but within the timeout of its link.
void RandomFaults::DelayGrantsAndCut() {
  constexpr Duration kDelayPhase = 1500ms;
  const Duration delay = world_.random().DrawDuration(400ms, 950ms);
  for (SwitchNode& node : fleet_.switches) {
    fleet_.network.DelayControlMessages(node, kDelayPhase, delay);
    for (const RelayNode& relay : fleet_.relays) fleet_.RecordOutage(kDelayPhase, node, &relay);
    world_.ScheduleAfter(kDelayPhase, [this, &node] { faults_.CutFromRelays(node, 2500ms); });
  }
}

void RandomFaults::InjectSwitchFault() {
  Random& random = world_.random();
  SwitchNode& node = random.DrawElement(fleet_.switches);
  SwitchNode& other = random.DrawElement(fleet_.switches);
  const Duration length = DrawLength();
  const bool is_one_way = random.DrawChance(0.3);
  switch (random.DrawIndex(14)) {
    case 0:
    case 1:
      faults_.CutFromRelays(node, length, is_one_way);
      if (random.DrawChance(0.3)) world_.ScheduleAfter(length / 4, [this, &node] { faults_.Crash(node, 50ms); });
      return;
    case 2:
      return faults_.Cut(node, random.DrawElement(fleet_.relays), length, is_one_way);
    case 3:
      fleet_.network.DelayControlMessages(node, length - 200ms, 3s);
      for (const RelayNode& relay : fleet_.relays) fleet_.RecordOutage(length + 3s, node, &relay);
      return;
    case 4:
      if (&node != &other) faults_.Cut(node, other, length, is_one_way);
      return;
    case 5:
      return PauseBeforeDelivery(node, length);
    case 6:
      return faults_.Crash(node, length);
    case 7:
      for (SwitchNode& each : fleet_.switches) faults_.Crash(each, random.DrawDuration(10ms, 500ms));
      return;
    case 8:
      return StallPolicyBuilds(node, length, !fleet_.deployment.rolls_back_etcd && random.DrawChance(0.5));
    case 9:
      return WipeSwitchWithoutHolders(length);
    case 10:
      return InjectTimedFault(DrawHostOfVm());
    case 11:
      DamageFiles(other);
      [[fallthrough]];
    default:
      return DamageFiles(node);
  }
}

void RandomFaults::InjectControlFault() {
  Random& random = world_.random();
  Node& node = *fleet_.nodes[random.DrawIndex(fleet_.nodes.size() - fleet_.switches.size())];
  const Duration length = DrawLength();
  switch (random.DrawIndex(10)) {
    case 0:
      return faults_.Crash(node, length);
    case 1:
      return faults_.Pause(node, length);
    case 2: {
      const bool is_one_way = random.DrawChance(0.3);
      for (Node* const other : fleet_.nodes) {
        if (other != &node) faults_.Cut(node, *other, length, is_one_way);
      }
      return;
    }
    case 3:
      for (ControllerNode& controller : fleet_.controllers) faults_.Crash(controller, length);
      return faults_.Crash(fleet_.etcd, length);
    case 4:
      world_.Trace("etcd is full for {:.3f} s", ToSeconds(length));
      fleet_.etcd.SetFull(true);
      fleet_.RecordFullEtcd(length);
      return world_.ScheduleAfter(length, [this] { fleet_.etcd.SetFull(false); });
    case 5: {
      const RelayNode& survivor = random.DrawElement(fleet_.relays);
      const bool spares_one = random.DrawChance(0.7);
      for (RelayNode& relay : fleet_.relays) {
        if (&relay != &survivor || !spares_one) faults_.Crash(relay, length);
      }
      return;
    }
    case 6:
      return LoseAcknowledgement();
    default:
      return PartitionRelays(3);
  }
}

void RandomFaults::InjectLeafFault() {
  Random& random = world_.random();
  LeafNode& leaf = random.DrawElement(fleet_.leaves);
  const Duration length = random.DrawDuration(10ms, random.DrawChance(0.5) ? 300ms : kMaxLeafFaultLength);
  const bool is_one_way = random.DrawChance(0.3);
  switch (random.DrawIndex(4)) {
    case 0:
      return faults_.Crash(leaf, length);
    case 1:
      return faults_.Pause(leaf, length);
    case 2:
      return faults_.Cut(leaf, random.DrawElement(fleet_.switches), length, is_one_way);
    default:
      for (RelayNode& relay : fleet_.relays) {
        if (random.DrawChance(0.7)) faults_.Cut(leaf, relay, length, is_one_way);
      }
  }
}

void RandomFaults::PauseBeforeDelivery(SwitchNode& node, Duration duration) {
  node.PauseBeforeNextDelivery([this, &node, duration] {
    const Duration pause = world_.now() < end_time_ ? duration : 0s;
    fleet_.RecordOutage(pause, node);
    return pause;
  });
}

void RandomFaults::StallPolicyBuilds(SwitchNode& node, Duration duration, bool follows_minority_relay) {
  node.StallPolicyBuilds(duration);
  if (follows_minority_relay) StallSwitchOnMinorityRelay(node, duration);
  for (const RelayNode& relay : fleet_.relays) fleet_.RecordOutage(duration, node, &relay);
}

void RandomFaults::DamageFiles(SwitchNode& node, bool wipes) {
  const Interval recent{world_.now() - kRecoveryTime, world_.now()};
  if (std::ranges::none_of(fleet_.switches, [&](const Node& each) { return fleet_.HasOutage(recent, each); })) {
    loss_count_ = 0;
  }
  if (loss_count_ >= world_.profile().max_concurrent_loss_count) return;
  using enum Damage;
  constexpr std::array kDamages{kTruncatedPolicyCache, kOldPolicyCache,   kOldToken, kOldToken,
                                kOldStateDirectory,    kOldStateDirectory};
  Random& random = world_.random();
  const Damage damage = wipes || random.DrawChance(0.4) ? kEmptyStateDirectory : random.DrawElement(kDamages);
  faults_.CrashAndDamage(node, random.DrawDuration(10ms, 500ms), damage);
  if (damage >= kOldToken) ++loss_count_;
}

// Leaves only the other end of some always-allowed flows to recover from.
void RandomFaults::WipeSwitchWithoutHolders(Duration duration) {
  const size_t slot = 1 + world_.random().DrawIndex(kSlotCount - 1);
  SwitchNode& node = fleet_.switches[editor_.GetAttachment(0, slot).settings.host];
  faults_.CutFromSwitches(node, duration, editor_.GetAttachment(0, world_.random().DrawIndex(slot)).settings.host);
  DamageFiles(node, /*wipes=*/true);
}

// Puts the controllers and `near_count` relays, starting at `first_index`, on one side and the other relays on the
// other.
void RandomFaults::SplitRelays(size_t first_index, size_t near_count, Duration duration) {
  const size_t relay_count = fleet_.relays.size();
  std::vector<Node*> near_side;
  std::vector<Node*> far_side;
  for (size_t offset = 0; offset < relay_count; ++offset) {
    (offset < near_count ? near_side : far_side).push_back(&fleet_.relays[(first_index + offset) % relay_count]);
  }
  for (ControllerNode& controller : fleet_.controllers) near_side.push_back(&controller);
  for (Node* const near_node : near_side) {
    for (Node* const far_node : far_side) faults_.Cut(*near_node, *far_node, duration);
  }
}

// Back-to-back partitions, with a relay restart between them.
void RandomFaults::PartitionRelays(int round_count) {
  Random& random = world_.random();
  const size_t near_count = round_count == 1 ? random.DrawIndex(2) : random.DrawIndex(fleet_.relays.size() / 2 + 2);
  const size_t first_index = random.DrawIndex(fleet_.relays.size());
  const Duration length = round_count > 1 ? random.DrawDuration(300ms, 1200ms) : random.DrawDuration(2s, 5s);
  SplitRelays(first_index, near_count, length);
  if (round_count == 1) return;
  if (near_count > 0)
    world_.ScheduleAfter(length - 20ms, [this, first_index] { faults_.Crash(fleet_.relays[first_index], 50ms); });
  world_.ScheduleAfter(length, [this, round_count] { PartitionRelays(round_count - 1); });
}

// One relay alone acknowledges some epochs and restarts unseen by the controller. A second one then completes their
// majority, while the first joins a majority that has never heard of them.
void RandomFaults::LoseAcknowledgement() {
  // Both phases must end before the controller gives up on a majority and forgets the acknowledgement.
  constexpr Duration kAlonePhase = 180ms;
  constexpr Duration kRestartPhase = 130ms;
  constexpr Duration kSplitPhase = 4s;
  const size_t relay_count = fleet_.relays.size();
  const size_t index = world_.random().DrawIndex(relay_count);
  SplitRelays(index, 1, kAlonePhase);
  for (SwitchNode& node : fleet_.switches) faults_.Cut(node, fleet_.relays[index], kAlonePhase + 10ms);
  world_.ScheduleAfter(kAlonePhase, [this, index, kRestartPhase] {
    SplitRelays(index, 0, kRestartPhase + 1ms);
    faults_.Crash(fleet_.relays[index], 10ms);
  });
  world_.ScheduleAfter(kAlonePhase + kRestartPhase, [this, index, relay_count, kSplitPhase] {
    SplitRelays(index + 1, relay_count / 2, kSplitPhase);
    // Otherwise most flows would have one end that learns of the epochs.
    for (size_t offset = 1; offset <= relay_count / 2; ++offset) {
      for (SwitchNode& node : fleet_.switches)
        faults_.Cut(node, fleet_.relays[(index + offset) % relay_count], kSplitPhase);
    }
  });
}

// The switch alone follows a relay that is ahead of the majority, so its grants name epochs that neither it nor its
// peers have applied. Only their leases keep its connections flowing.
void RandomFaults::StallSwitchOnMinorityRelay(SwitchNode& node, Duration duration) {
  const size_t index = world_.random().DrawIndex(fleet_.relays.size());
  SplitRelays(index, 1, duration);
  for (LeafNode& leaf : fleet_.leaves) {
    faults_.Cut(node, leaf, duration);
    faults_.Cut(leaf, fleet_.relays[index], duration);
  }
  for (RelayNode& relay : fleet_.relays) {
    for (SwitchNode& each : fleet_.switches) {
      if ((&each == &node) != (&relay == &fleet_.relays[index])) faults_.Cut(each, relay, duration);
    }
  }
}

void RandomFaults::RollBackEtcd() {
  fleet_.etcd.SaveOldDisk();
  world_.ScheduleAfter(world_.random().DrawDuration(100ms, 900ms), [this] {
    world_.Trace("etcd returns with an old disk");
    faults_.Crash(fleet_.etcd, 400ms);
    fleet_.etcd.RestoreOldDisk();
    for (ControllerNode& controller : fleet_.controllers) {
      if (world_.random().DrawChance(0.7)) faults_.Crash(controller, 500ms);
    }
  });
}

}  // namespace epochwall::simulator
