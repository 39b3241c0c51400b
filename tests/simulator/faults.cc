#include "faults.h"

namespace epochwall::simulator {
namespace {

// No fault lasts longer, not even three partitions in a row.
constexpr Duration kMaxFaultLength = 7500ms;

}  // namespace

FaultInjector::FaultInjector(Fleet& fleet, Editor& editor, Traffic& traffic, CopyTracker& copies)
    : fleet_(fleet),
      world_(fleet.network.world()),
      editor_(editor),
      traffic_(traffic),
      copies_(copies),
      required_epochs_(fleet.switches.size()) {}

RealTime FaultInjector::ScheduleFaults(Duration duration) {
  Random& random = world_.random();
  end_time_ = world_.now() + duration;
  if (world_.profile().fault_mix == FaultMix::kRecovery) {
    ScheduleRecoveryFaults();
    return end_time_ + kMaxRecoveryFaultLength;
  }
  const bool tests_leases = world_.profile().fault_mix == FaultMix::kLeases;
  const Duration min_gap = tests_leases ? 2s : 0s;
  const Duration max_gap = min_gap + random.DrawDuration(1500ms, 5s);
  for (RealTime time = world_.now() + 1s; time < end_time_; time += random.DrawDuration(min_gap, max_gap)) {
    world_.ScheduleAt(time, [this, tests_leases] { tests_leases ? InjectLeaseFault() : InjectFault(); });
  }
  return end_time_ + kMaxFaultLength;
}

void FaultInjector::StepWallClock(Node& node) {
  const Duration step = world_.random().DrawDuration(-1h, 1h);
  world_.Trace("the wall clock of {} steps by {:.0f} s", node.name(), ToSeconds(step));
  node.StepWallClock(step);
}

void FaultInjector::RecordRecoveries() {
  for (const RelayNode& relay : fleet_.relays) {
    if (!relay.IsRecovered()) fleet_.RecordOutage(100ms, relay);
  }
  for (const SwitchNode& node : fleet_.switches) {
    if (node.GetAppliedEpoch() < required_epochs_[node.index()]) fleet_.RecordOutage(100ms, node);
  }
  if (!fleet_.HasSwitchOutage({world_.now() - kRecoveryTime, world_.now()})) loss_count_ = 0;
}

void FaultInjector::InjectFault() {
  Random& random = world_.random();
  if (random.DrawChance(0.3)) {
    for (SwitchNode& node : fleet_.switches) node.SaveOldFiles();
    if (!fleet_.deployment.rolls_back_etcd) fleet_.etcd.SaveOldDisk();
  }
  if (random.DrawChance(0.1)) StepWallClock(*random.DrawElement(fleet_.nodes));
  if (random.DrawChance(0.55)) return InjectSwitchFault();
  if (fleet_.deployment.rolls_back_etcd) return RollBackEtcd();
  InjectControlFault();
}

void FaultInjector::InjectLeaseFault() {
  SwitchNode& node = DrawHostOfVm();
  const Duration length = world_.random().DrawDuration(2s, 5s);
  switch (world_.random().DrawIndex(7)) {
    case 0:
      return DelayGrantsAndCut();
    case 1:
      return PauseBeforeDelivery(node, length);
    case 2:
      return CutFromRelays(node, length);
    case 3:
      return StallPolicyBuilds(node, length, /*follows_minority_relay=*/true);
    case 4:
      return PartitionRelays(3);
    default:
      return LoseAcknowledgement();
  }
}

// Each switch's last grant arrives late, but within the timeout of its link.
void FaultInjector::DelayGrantsAndCut() {
  constexpr Duration kDelayPhase = 1500ms;
  const Duration delay = world_.random().DrawDuration(400ms, 950ms);
  for (SwitchNode& node : fleet_.switches) {
    fleet_.network.DelayControlMessages(node, kDelayPhase, delay);
    for (const RelayNode& relay : fleet_.relays) fleet_.RecordOutage(kDelayPhase, node, &relay);
    world_.ScheduleAfter(kDelayPhase, [this, &node] { CutFromRelays(node, 2500ms); });
  }
}

void FaultInjector::InjectSwitchFault() {
  Random& random = world_.random();
  SwitchNode& node = random.DrawElement(fleet_.switches);
  SwitchNode& other = random.DrawElement(fleet_.switches);
  const Duration length = DrawLength();
  const bool is_one_way = random.DrawChance(0.3);
  switch (random.DrawIndex(13)) {
    case 0:
    case 1:
      CutFromRelays(node, length, is_one_way);
      if (random.DrawChance(0.3)) world_.ScheduleAfter(length / 4, [this, &node] { Crash(node, 50ms); });
      return;
    case 2:
      return Cut(node, random.DrawElement(fleet_.relays), length, is_one_way);
    case 3:
      fleet_.network.DelayControlMessages(node, length - 200ms, 3s);
      for (const RelayNode& relay : fleet_.relays) fleet_.RecordOutage(length + 3s, node, &relay);
      return;
    case 4:
      if (&node != &other) Cut(node, other, length, is_one_way);
      return;
    case 5:
      return PauseBeforeDelivery(node, length);
    case 6:
      return Crash(node, length);
    case 7:
      for (SwitchNode& each : fleet_.switches) Crash(each, random.DrawDuration(10ms, 500ms));
      return;
    case 8:
      return StallPolicyBuilds(node, length, !fleet_.deployment.rolls_back_etcd && random.DrawChance(0.5));
    case 9:
      return WipeSwitchWithoutBackups(length);
    case 10:
      DamageFiles(other);
      [[fallthrough]];
    default:
      return DamageFiles(node);
  }
}

void FaultInjector::InjectControlFault() {
  Random& random = world_.random();
  Node& node = *fleet_.nodes[random.DrawIndex(fleet_.nodes.size() - fleet_.switches.size())];
  const Duration length = DrawLength();
  switch (random.DrawIndex(10)) {
    case 0:
      return Crash(node, length);
    case 1:
      return Pause(node, length);
    case 2: {
      const bool is_one_way = random.DrawChance(0.3);
      for (Node* const other : fleet_.nodes) {
        if (other != &node) Cut(node, *other, length, is_one_way);
      }
      return;
    }
    case 3:
      for (ControllerNode& controller : fleet_.controllers) Crash(controller, length);
      return Crash(fleet_.etcd, length);
    case 4:
      world_.Trace("etcd is full for {:.3f} s", ToSeconds(length));
      fleet_.etcd.SetFull(true);
      return world_.ScheduleAfter(length, [this] { fleet_.etcd.SetFull(false); });
    case 5: {
      const RelayNode& survivor = random.DrawElement(fleet_.relays);
      const bool spares_one = random.DrawChance(0.7);
      for (RelayNode& relay : fleet_.relays) {
        if (&relay != &survivor || !spares_one) Crash(relay, length);
      }
      return;
    }
    case 6:
      return LoseAcknowledgement();
    default:
      return PartitionRelays(3);
  }
}

void FaultInjector::Crash(Node& node, Duration duration) {
  if (!node.is_running()) return;
  if (world_.random().DrawChance(0.2)) node.Reboot();
  node.Kill();
  fleet_.RecordOutage(duration, node);
  world_.ScheduleAfter(duration, [&node] { node.Start(); });
}

void FaultInjector::Pause(Node& node, Duration duration) {
  node.Pause(duration);
  fleet_.RecordOutage(duration, node);
}

void FaultInjector::PauseBeforeDelivery(SwitchNode& node, Duration duration) {
  node.PauseBeforeNextDelivery([this, &node, duration] {
    const Duration pause = world_.now() < end_time_ ? duration : 0s;
    fleet_.RecordOutage(pause, node);
    return pause;
  });
}

void FaultInjector::StallPolicyBuilds(SwitchNode& node, Duration duration, bool follows_minority_relay) {
  node.StallPolicyBuilds(duration);
  if (follows_minority_relay) StallSwitchOnMinorityRelay(node, duration);
  for (const RelayNode& relay : fleet_.relays) fleet_.RecordOutage(duration, node, &relay);
}

void FaultInjector::CutFromRelays(SwitchNode& node, Duration duration, bool is_one_way) {
  for (RelayNode& relay : fleet_.relays) Cut(node, relay, duration, is_one_way);
}

void FaultInjector::Cut(Node& first, Node& second, Duration duration, bool is_one_way) {
  // The direction of a one-way cut follows from its duration, so that all links of one fault agree.
  const bool is_outbound = duration.count() % 2 == 0;
  world_.Trace("cut {} {} {} for {:.3f} s", first.name(),
               !is_one_way   ? "<->"
               : is_outbound ? "->"
                             : "<-",
               second.name(), ToSeconds(duration));
  if (!is_one_way || is_outbound) fleet_.network.Cut(first, second, duration);
  if (!is_one_way || !is_outbound) fleet_.network.Cut(second, first, duration);
  fleet_.RecordOutage(duration, first, &second);
}

void FaultInjector::DamageFiles(SwitchNode& node, bool wipes) {
  if (loss_count_ >= world_.profile().max_concurrent_loss_count) return;
  copies_.Update();
  Crash(node, world_.random().DrawDuration(10ms, 500ms));
  required_epochs_[node.index()] = editor_.client().GetNewestEpoch();
  const size_t damage = wipes ? 4 : world_.random().DrawIndex(5);
  if (damage == 0) {
    world_.Trace("{} loses the end of its policy cache", node.name());
    return node.TruncatePolicyCache();
  }
  const bool is_old_file = damage <= 2;
  world_.Trace("{} gets {} files", node.name(), is_old_file ? "old" : "empty");
  is_old_file ? node.RestoreOldFiles() : node.WipeFiles();
  ++loss_count_;
  copies_.HandleLoss(node, is_old_file);
}

// Leaves only the other end of some always-allowed flows to recover from.
void FaultInjector::WipeSwitchWithoutBackups(Duration duration) {
  const size_t slot = 1 + world_.random().DrawIndex(kSlotCount - 1);
  SwitchNode& node = fleet_.switches[editor_.GetPlacement(0, slot).host];
  CutFromSwitches(node, duration, editor_.GetPlacement(0, world_.random().DrawIndex(slot)).host);
  DamageFiles(node, /*wipes=*/true);
}

void FaultInjector::CutFromSwitches(SwitchNode& node, Duration duration, size_t spared_index) {
  for (SwitchNode& peer : fleet_.switches) {
    if (&peer != &node && peer.index() != spared_index) Cut(node, peer, duration, false);
  }
}

// Puts the controllers and `near_count` relays, starting at `first_index`, on one side and the other relays on the
// other.
void FaultInjector::SplitRelays(size_t first_index, size_t near_count, Duration duration) {
  const size_t relay_count = fleet_.relays.size();
  std::vector<Node*> near_side;
  std::vector<Node*> far_side;
  for (size_t offset = 0; offset < relay_count; ++offset) {
    (offset < near_count ? near_side : far_side).push_back(&fleet_.relays[(first_index + offset) % relay_count]);
  }
  for (ControllerNode& controller : fleet_.controllers) near_side.push_back(&controller);
  for (Node* const near_node : near_side) {
    for (Node* const far_node : far_side) Cut(*near_node, *far_node, duration, false);
  }
}

// Back-to-back partitions, with a relay restart between them.
void FaultInjector::PartitionRelays(int round_count) {
  Random& random = world_.random();
  const size_t near_count = round_count == 1 ? random.DrawIndex(2) : random.DrawIndex(fleet_.relays.size() / 2 + 2);
  const size_t first_index = random.DrawIndex(fleet_.relays.size());
  const Duration length = round_count > 1 ? random.DrawDuration(300ms, 1200ms) : random.DrawDuration(2s, 5s);
  SplitRelays(first_index, near_count, length);
  if (round_count == 1) return;
  if (near_count > 0)
    world_.ScheduleAfter(length - 20ms, [this, first_index] { Crash(fleet_.relays[first_index], 50ms); });
  world_.ScheduleAfter(length, [this, round_count] { PartitionRelays(round_count - 1); });
}

// One relay alone acknowledges some epochs and restarts unseen by the controller. A second one then completes their
// majority, while the first joins a majority that has never heard of them.
void FaultInjector::LoseAcknowledgement() {
  // Both phases must end before the controller gives up on a majority and forgets the acknowledgement.
  constexpr Duration kAlonePhase = 180ms;
  constexpr Duration kRestartPhase = 130ms;
  constexpr Duration kSplitPhase = 4s;
  const size_t relay_count = fleet_.relays.size();
  const size_t index = world_.random().DrawIndex(relay_count);
  SplitRelays(index, 1, kAlonePhase);
  for (SwitchNode& node : fleet_.switches) Cut(node, fleet_.relays[index], kAlonePhase + 10ms, false);
  world_.ScheduleAfter(kAlonePhase, [this, index, kRestartPhase] {
    SplitRelays(index, 0, kRestartPhase + 1ms);
    Crash(fleet_.relays[index], 10ms);
  });
  world_.ScheduleAfter(kAlonePhase + kRestartPhase, [this, index, relay_count, kSplitPhase] {
    SplitRelays(index + 1, relay_count / 2, kSplitPhase);
    // Otherwise most flows would have one end that learns of the epochs.
    for (size_t offset = 1; offset <= relay_count / 2; ++offset) {
      for (SwitchNode& node : fleet_.switches)
        Cut(node, fleet_.relays[(index + offset) % relay_count], kSplitPhase, false);
    }
  });
}

// The switch alone follows a relay that is ahead of the majority, so its grants name epochs that neither it nor its
// peers have applied. Only their leases keep its connections flowing.
void FaultInjector::StallSwitchOnMinorityRelay(SwitchNode& node, Duration duration) {
  const size_t index = world_.random().DrawIndex(fleet_.relays.size());
  SplitRelays(index, 1, duration);
  for (RelayNode& relay : fleet_.relays) {
    for (SwitchNode& each : fleet_.switches) {
      if ((&each == &node) != (&relay == &fleet_.relays[index])) Cut(each, relay, duration, false);
    }
  }
}

void FaultInjector::RollBackEtcd() {
  fleet_.etcd.SaveOldDisk();
  world_.ScheduleAfter(world_.random().DrawDuration(100ms, 900ms), [this] {
    world_.Trace("etcd returns with an old disk");
    Crash(fleet_.etcd, 400ms);
    fleet_.etcd.RestoreOldDisk();
    for (ControllerNode& controller : fleet_.controllers) {
      if (world_.random().DrawChance(0.7)) Crash(controller, 500ms);
    }
  });
}

}  // namespace epochwall::simulator
