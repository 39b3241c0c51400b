#include "faults.h"

namespace epochwall::simulator {

void Faults::Crash(Node& node, Duration duration) {
  if (!node.is_running()) return;
  if (world_.random().DrawChance(0.2)) node.Reboot();
  node.Kill();
  fleet_.RecordOutage(duration, node);
  world_.ScheduleAfter(duration, [&node] { node.Start(); });
}

void Faults::CrashAndDamage(SwitchNode& node, Duration duration, Damage damage) {
  constexpr std::array kNames{"a truncated policy cache", "an old policy cache", "an old token", "an old state_dir",
                              "an empty state_dir"};
  Crash(node, duration);
  world_.Trace("{} gets {}", node.name(), kNames[static_cast<size_t>(damage)]);
  if (damage == Damage::kTruncatedPolicyCache) node.TruncatePolicyCache(world_.random().DrawFraction());
  if (damage == Damage::kEmptyStateDirectory) node.TruncatePolicyCache(0);
  if (damage == Damage::kOldPolicyCache || damage == Damage::kOldStateDirectory) node.RestoreOldPolicyCache();
  if (damage < Damage::kOldToken) return;
  node.WipeTable();
  handle_wipe_(node);
}

void Faults::Pause(Node& node, Duration duration) {
  node.Pause(duration);
  fleet_.RecordOutage(duration, node);
}

void Faults::Cut(Node& first, Node& second, Duration duration, bool is_one_way) {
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

void Faults::CutFromRelays(SwitchNode& node, Duration duration, bool is_one_way) {
  for (RelayNode& relay : fleet_.relays) Cut(node, relay, duration, is_one_way);
  for (LeafNode& leaf : fleet_.leaves) Cut(node, leaf, duration, is_one_way);
}

void Faults::CutFromSwitches(SwitchNode& node, Duration duration, size_t spared_index) {
  for (SwitchNode& peer : fleet_.switches) {
    if (&peer != &node && peer.index() != spared_index) Cut(node, peer, duration);
  }
}

void Faults::StepWallClock(Node& node, Duration step) {
  world_.Trace("the wall clock of {} steps by {:.0f} s", node.name(), ToSeconds(step));
  node.StepWallClock(step);
}

void Faults::ScheduleHandovers(Duration period) {
  const Duration max_interval = world_.profile().max_handover_interval;
  if (max_interval == Duration()) return;
  Random& random = world_.random();
  for (Duration delay{}; delay < period; delay += random.DrawDuration(0s, max_interval)) {
    SwitchNode& node =
        random.DrawElement(!fleet_.gateways.empty() && random.DrawChance(0.5) ? fleet_.gateways : fleet_.switches);
    world_.ScheduleAfter(
        delay, [&node, request_delay = random.DrawDuration(0s, 200ms)] { node.StartHandover(request_delay); });
  }
}

}  // namespace epochwall::simulator
