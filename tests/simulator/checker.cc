#include "checker.h"

namespace epochwall::simulator {
namespace {

// Longer than a packet takes through a working fleet.
constexpr Duration kTransitTime = 50ms;
constexpr Duration kMaxHoldTime = 1100ms;

bool MayAllow(const History& history, RealTime time, const Flow& flow) {
  return history.MayAllow(time, flow.vms[kInitiator], flow.vms[kResponder]);
}

// Returns the violated promise and how, or nothing.
std::optional<std::pair<const char*, const char*>> JudgeDelivery(const Editor& editor, const Record& record,
                                                                 const ReceivedPacket& received) {
  const History& history = editor.history();
  const SentPacket& sent = record.sent[received.packet];
  const Flow& flow = record.flows[sent.flow];
  const VmId& expected = flow.vms[1 - sent.sender];
  const auto port = editor.ports().find(received.port);
  if (port == editor.ports().end() || port->second.tenant != expected.tenant || port->second.slot != expected.slot) {
    return {{"P4", "reached the wrong port"}};
  }
  // A switch cannot tell a late packet of an ended flow from those of an allowed flow that reuses its tuple.
  const auto has_allowed_successor = [&](bool must_be_admitted) {
    for (auto next = flow.successor; next; next = record.flows[*next].successor) {
      const Flow& successor = record.flows[*next];
      const RealTime start = must_be_admitted ? successor.reached_at[kResponder] : successor.started_at;
      if (received.time > start && std::ranges::count(successor.vms, port->second) != 0 &&
          MayAllow(history, received.time, successor)) {
        return true;
      }
    }
    return false;
  };
  if (has_allowed_successor(/*must_be_admitted=*/true)) return std::nullopt;
  if (port->second != expected) {
    const bool can_open = sent.is_syn || flow.protocol == Protocol::kUdp ||
                          (flow.protocol == Protocol::kIcmp && sent.sender == kInitiator);
    // A repeated SYN opens a connection of its own to the new VM, which the flow's other packets then belong to.
    const auto is_syn_to_new_vm = [&](const ReceivedPacket& other) {
      const SentPacket& other_sent = record.sent[other.packet];
      return other.port == received.port && other.time <= received.time && other_sent.is_syn &&
             other_sent.flow == sent.flow;
    };
    if (!can_open && std::ranges::none_of(record.received, is_syn_to_new_vm))
      return {{"P4", "reached a VM that replaced its peer"}};
    if (history.MayAllow(received.time, flow.vms[sent.sender], port->second)) return std::nullopt;
    return {{"P3", "opened a denied connection to a VM that replaced its peer"}};
  }
  if ((received.time >= flow.lost_at && flow.protocol == Protocol::kUdp) || flow.MayFollowOldCopy(received.time)) {
    // Whichever end speaks next opens it again, or an old copy gives it the opposite orientation.
    if (history.MayAllow(received.time, flow.vms[kResponder], flow.vms[kInitiator])) return std::nullopt;
  } else if (received.time == flow.reached_at[kResponder] &&
             received.relay_contact_time < flow.started_at - kDeadline) {
    return {{"P1", "opened a connection on a host that was cut off"}};
  }
  if (MayAllow(history, received.time, flow) || has_allowed_successor(/*must_be_admitted=*/false)) return std::nullopt;
  return {{"P3", "was delivered though denied"}};
}

// A migrated VM's new switch holds packets without an entry while it waits for a previous host that does not answer.
RealTime GetDeliveryDeadline(const Fleet& fleet, const SentPacket& sent) {
  const bool may_be_held = std::ranges::any_of(sent.placed_at, [&](RealTime placed_at) {
    return sent.time < placed_at + kMaxHoldTime && fleet.HasSwitchOutage({placed_at, sent.time + kTransitTime});
  });
  return sent.time + kTransitTime + (may_be_held ? kMaxHoldTime : 0s);
}

// Returns the check that requires the packet's delivery, or null.
const char* FindRequirement(const Fleet& fleet, const History& history, const Flow& flow, const SentPacket& sent) {
  const Interval interval{sent.time - kRecoveryTime, GetDeliveryDeadline(fleet, sent)};
  const SwitchNode& first = fleet.switches[sent.hosts[0]];
  const SwitchNode& second = fleet.switches[sent.hosts[1]];
  if (sent.is_excused || interval.end >= flow.lost_at || !fleet.CanCommunicate(interval, first, second)) {
    return nullptr;
  }
  const auto is_near_packet = [&](RealTime time) { return sent.time - 100ms <= time && time <= interval.end + 100ms; };
  if (std::ranges::any_of(flow.stall_times, is_near_packet) || flow.MayFollowOldCopy(sent.time)) return nullptr;
  const int connected_count = fleet.IsConnected(interval, first) + fleet.IsConnected(interval, second);
  const auto is_allowed_since = [&](RealTime start) {
    return history.MustAllow(start, interval.end, flow.vms[kInitiator], flow.vms[kResponder]);
  };
  if (connected_count >= 1 && flow.reached_at[kInitiator] < sent.time && is_allowed_since(flow.started_at)) return "P2";
  return connected_count == 2 && is_allowed_since(sent.time) ? "live" : nullptr;
}

bool IsMoveSubmitted(const History& history, const Flow& flow, const SentPacket& sent, RealTime end) {
  const RealTime start = sent.time + kDeadline;  // Only versions that were current at or after the send.
  return history.tenants[flow.vms[0].tenant].HasEnforceableVersion(start, end, [&](const TenantPolicy& policy) {
    return policy.slots[flow.vms[0].slot].host != sent.hosts[0] || policy.slots[flow.vms[1].slot].host != sent.hosts[1];
  });
}

}  // namespace

size_t CheckPromises(Fleet& fleet, const Editor& editor, const Record& record) {
  World& world = fleet.network.world();
  for (const ReceivedPacket& received : record.received) {
    if (const auto violation = JudgeDelivery(editor, record, received)) {
      world.ReportViolation(violation->first, received.time,
                            fmt::format("flow {} packet {} {} at switch-{}", record.sent[received.packet].flow,
                                        received.packet, violation->second, received.host));
    }
  }
  size_t required_count = 0;
  for (size_t index = 0; index < record.sent.size(); ++index) {
    const SentPacket& sent = record.sent[index];
    const Flow& flow = record.flows[sent.flow];
    const char* const check = FindRequirement(fleet, editor.history(), flow, sent);
    if (check == nullptr || IsMoveSubmitted(editor.history(), flow, sent, GetDeliveryDeadline(fleet, sent))) continue;
    ++required_count;
    if (!sent.is_delivered) {
      world.ReportViolation(check, sent.time, fmt::format("flow {} packet {} was lost", sent.flow, index));
    }
  }
  return required_count;
}

}  // namespace epochwall::simulator
