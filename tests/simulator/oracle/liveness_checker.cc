#include "liveness_checker.h"

namespace epochwall::simulator {
namespace {

using enum PacketKind;

// Longer than a packet takes if it waits for nothing.
constexpr Duration kTransitTime = 50ms;
constexpr Duration kMaxHoldTime = 2s;
// The longest that a switch waits to repeat an announcement, and its request for a sender's lease and verdict.
constexpr Duration kAnnouncementInterval = 640ms;
constexpr Duration kLeaseRetryInterval = 100ms;
// For the uncertainty of the times that owners report, and for a duplicate that follows a delivered packet.
constexpr Duration kSelectionMargin = 20ms;
// How long a switch may route by a delivered datagram for which it has no entry.
constexpr Duration kRoutingHintLifetime = 181s;
// Just under a handshake's idle timeout.
constexpr Duration kNoteLifetime = 119s;

// Only the opener's entry of a datagram flow can be tentative.
bool RetainsConfirmedEntry(const Connection& connection, Side side) {
  const End& end = connection.ends[side];
  if (connection.protocol == Protocol::kTcp) return end.is_retained;
  return connection.IsInFlow(side) && (end.datagram_opener != GetOpener(side) || end.confirmed_copies.any());
}

}  // namespace

const Attachment& LivenessChecker::GetAttachment(const Connection& connection, Side side) const {
  return context_.editor.GetAttachment(connection.vms[side].vm.tenant, connection.vms[side].vm.slot);
}

const SwitchNode& LivenessChecker::GetHost(const Connection& connection, Side side) const {
  return context_.fleet.switches[GetAttachment(connection, side).settings.host];
}

void LivenessChecker::ObserveInput(size_t packet) {
  const SentPacket& sent = context_.vms.record().sent[packet];
  if (sent.segment.kind != kSyn && sent.segment.kind != kSynAck && sent.segment.kind != kRefusal) return;
  handshake_inputs_[sent.flow].push_back({context_.world.now(), packet});
}

std::optional<LivenessChecker::Conditions> LivenessChecker::FindConditions(const SentPacket& sent,
                                                                           const Connection& connection) const {
  std::optional<Conditions> conditions = connection.protocol == Protocol::kTcp
                                             ? FindTcpConditions(sent, connection)
                                             : FindDatagramConditions(sent, connection);
  if (!conditions || !IsRouteKnown(sent, connection)) return std::nullopt;
  conditions->connection = &connection;
  for (const Side side : kSides) {
    const EndCondition& end = conditions->ends[side] = GetEndCondition(sent, *conditions, side);
    conditions->may_wait |= end.is_restoring || end.needs_all_holders || end.needs_two_holders ||
                            !context_.fleet.IsConnected({sent.time, sent.time}, GetHost(connection, side));
  }
  // An end that has lost or restored its entry first asks the address's owners, of which one may be silent.
  const End& sender = connection.ends[sent.side];
  conditions->may_wait |= connection.vms[1 - sent.side].address == kVirtualAddress && sent.segment.kind != kSyn &&
                          (!sender.HasTableEntry(sent.host) || sender.was_restored);
  return conditions;
}

bool LivenessChecker::MayHaveTuple(const Connection& connection, Side side) const {
  const End& end = connection.ends[side];
  // A routing hint is only in the memory of the switch's process.
  const RealTime earliest_hint_time =
      std::max({context_.world.now() - kRoutingHintLifetime, GetHost(connection, side).started_at(),
                replicas_.GetState(connection.ports[side]).restore_started_at});
  return end.is_retained ||
         (connection.protocol != Protocol::kTcp &&
          (connection.ends[1 - side].confirmed_copies.any() || end.passed_without_entry_at >= earliest_hint_time));
}

// A packet selects an owner before it is delivered. One that was not delivered may have been held.
bool LivenessChecker::MayBeSelectedAfter(const Connection& connection, Side side, RealTime time) const {
  const End& end = connection.ends[side];
  if (!end.was_restored && end.retained_since >= time) return true;
  for (const auto& [input_time, packet] : end.selecting_inputs | std::views::reverse) {
    if (input_time + kMaxHoldTime < time) break;
    const SentPacket& sent = context_.vms.record().sent[packet];
    if (sent.delivered_at == RealTime::max() || sent.delivered_at < input_time) return true;
    if (sent.receiver == connection.ports[1 - sent.side] && sent.delivered_at + kSelectionMargin >= time) return true;
  }
  return false;
}

bool LivenessChecker::IsRecordedAsNewer(const SentPacket& sent, const Connection& connection, RealTime selection_time,
                                        const Connection& other) const {
  // A replica may lack the selection, and nothing records it without an entry.
  const End& end = connection.ends[sent.side];
  return end.is_retained && selection_time >= end.retained_since &&
         selection_time > replicas_.GetState(sent.port).restored_at &&
         !MayBeSelectedAfter(other, sent.side, selection_time);
}

// Both owners' switches have seen their last datagrams, and had to answer the sender's at once.
bool LivenessChecker::IsReportedAsNewer(const SentPacket& sent, const Connection& connection, RealTime selection_time,
                                        const Connection& other) const {
  const Side receiver = 1 - sent.side;
  const Interval interval = Interval{sent.time, context_.world.now()}.ExtendStart(kExchangeTime);
  const SwitchNode& sender = context_.fleet.switches[sent.host];
  const auto must_answer = [&](const Connection& each) {
    const SwitchNode& host = GetHost(each, receiver);
    return context_.fleet.CanCommunicate(interval, sender, host) &&
           context_.fleet.HasTimeForRetries(interval, /*retry_interval=*/1h, sender, host) &&
           replicas_.GetState(each.ports[receiver]).restored_at < selection_time;
  };
  const End& owner = connection.ends[receiver];
  return connection.protocol != Protocol::kTcp && must_answer(connection) && must_answer(other) &&
         owner.confirmed_copies[GetHost(connection, receiver).index()] && owner.changed_at < interval.start &&
         !MayBeSelectedAfter(other, sent.side, selection_time);
}

// A handshake replaces the connection with the same 5-tuple, also if that owner of the address has left since.
bool LivenessChecker::IsReplacedByInactiveOwner(const SentPacket& sent, const Connection& connection,
                                                const Connection* other) const {
  const End& end = connection.ends[sent.side];
  const RealTime selection_time = std::max(end.GetSelectionTime(), end.retained_since);
  const auto is_active_owner = [&](PortId port) {
    return std::ranges::any_of(kVirtualSlots, [&](size_t slot) {
      const Attachment& owner = context_.editor.GetAttachment(connection.vms[1 - sent.side].vm.tenant, slot);
      return owner.port == port && owner.settings.IsActive() && owner.settings.owns_virtual_address;
    });
  };
  return std::ranges::any_of(
      context_.ledger.ListConnections(sent.flow, sent.side, sent.port), [&](const Connection* each) {
        return each != &connection && each != other && !is_active_owner(each->ports[1 - sent.side]) &&
               std::ranges::max(each->ends[sent.side].syn_ack_passed_at) > selection_time;
      });
}

void LivenessChecker::ObserveSend(size_t packet, const Connection& connection, const Connection* other) {
  const SentPacket& sent = context_.vms.record().sent[packet];
  const std::optional<Conditions> found = FindConditions(sent, connection);
  if (!found || (!found->needs_admission && IsReplacedByInactiveOwner(sent, connection, other))) return;
  // The SYN that it answers routes such a segment.
  if (sent.segment.kind == kSynAck || sent.segment.kind == kRefusal) other = nullptr;
  const std::optional<Conditions> other_conditions = other != nullptr ? FindConditions(sent, *other) : std::nullopt;
  const RealTime selection_time = connection.ends[sent.side].GetSelectionTime();
  const bool may_wait = found->may_wait || (other_conditions && other_conditions->may_wait);
  context_.world.ScheduleAfter(may_wait ? kMaxDeliveryTime : kTransitTime, [=, this, conditions = *found] {
    const SentPacket& sent = context_.vms.record().sent[packet];
    if (!AreConditionsMet(sent, conditions)) return;
    PortId wrong_receiver{};
    if (other != nullptr) {
      if (IsRecordedAsNewer(sent, *conditions.connection, selection_time, *other) ||
          IsReportedAsNewer(sent, *conditions.connection, selection_time, *other)) {
        wrong_receiver = other->ports[1 - sent.side];
      } else if (!other_conditions || !AreConditionsMet(sent, *other_conditions)) {
        return;  // The VMs' packets do not show which owner has the tuple, and the other need not get the packet.
      }
    }
    required_packets_.push_back({packet, conditions.needs_admission ? "live" : "P2", wrong_receiver});
    restored_count_ += std::ranges::any_of(kSides, [&](Side side) {
      const End& end = conditions.connection->ends[side];
      return end.is_retained &&
             end.retained_since < replicas_.GetState(conditions.connection->ports[side]).restore_started_at;
    });
  });
}

std::optional<LivenessChecker::Conditions> LivenessChecker::FindTcpConditions(const SentPacket& sent,
                                                                              const Connection& connection) const {
  const Segment& segment = sent.segment;
  const Side receiver = 1 - sent.side;
  if (segment.is_stray) return std::nullopt;
  if (segment.kind == kSyn) return Conditions{.openers = segment.openers, .needs_admission = true};
  if (segment.kind == kSynAck || segment.kind == kRefusal) {
    return Conditions{.openers = segment.openers, .needs_admission = true, .syn_time = segment.answered_syn.time};
  }
  if (std::ranges::none_of(connection.ends, &End::is_retained)) {
    if (segment.kind != kChallengeAck && segment.kind != kChallengeReset) return std::nullopt;
    return Conditions{.openers = GetOpener(segment.kind == kChallengeAck ? receiver : sent.side),
                      .needs_admission = true,
                      .syn_time = segment.answered_syn.time};
  }
  // Unless both VMs are in the segment's connection, another handshake may have replaced its entries.
  const bool is_current = context_.vms.AreBothInConnection(sent, connection.ports[receiver]);
  const Openers handshake_openers = connection.ends[0].GetHandshakeOpeners() | connection.ends[1].GetHandshakeOpeners();
  return Conditions{.openers = segment.openers | (is_current ? 0 : handshake_openers)};
}

std::optional<LivenessChecker::Conditions> LivenessChecker::FindDatagramConditions(const SentPacket& sent,
                                                                                   const Connection& connection) {
  Openers confirmed = 0;
  Openers tentative = GetOpener(sent.side);
  for (const Side side : kSides) {
    const End& end = connection.ends[side];
    if (end.is_retained) (RetainsConfirmedEntry(connection, side) ? confirmed : tentative) |= end.datagram_opener;
  }
  if (confirmed != 0) return Conditions{.openers = confirmed};
  if (connection.protocol == Protocol::kIcmp && sent.side == 1) return std::nullopt;
  return Conditions{.openers = tentative, .needs_admission = true};
}

LivenessChecker::EndCondition LivenessChecker::GetEndCondition(const SentPacket& sent, const Conditions& conditions,
                                                               Side side) const {
  const Connection& connection = *conditions.connection;
  const End& end = connection.ends[side];
  const size_t host = GetHost(connection, side).index();
  const bool is_tcp = connection.protocol == Protocol::kTcp;
  const bool is_same_host = host == GetHost(connection, 1 - side).index();
  EndCondition condition;
  // A restoring end receives a TCP segment whose header carries the sender's entry.
  const bool uses_header = is_tcp && side != sent.side && !conditions.needs_admission && !is_same_host &&
                           connection.ends[sent.side].is_retained;
  if (replicas_.GetState(connection.ports[side]).restored_at > sent.time && !uses_header) {
    condition.is_restoring = true;
    if (!conditions.needs_admission && RetainsConfirmedEntry(connection, side))
      condition.entry_sources = end.confirmed_copies;
  }
  // An end may wait to reverse its entry, and its VM's later packets then wait too.
  Openers next_openers = is_tcp ? end.GetHandshakeOpeners() : kBothOpeners;
  if (sent.segment.kind == kSynAck) next_openers |= conditions.openers;
  const bool is_syn_ack_unread = end.syn_ack_sent_at > sent.time - context_.world.profile().max_batch_delay;
  if (is_syn_ack_unread) next_openers |= GetOpener(1 - side);
  // In a simultaneous open the other VM's SYN-ACK may then come first, and create the opposite entry.
  const bool may_have_entry = end.past_openers != 0 || (is_syn_ack_unread && conditions.openers == kBothOpeners);
  const bool has_final_entry = end.is_retained && (!is_tcp || next_openers != kBothOpeners);
  condition.needs_all_holders = !has_final_entry && may_have_entry && (end.past_openers | next_openers) == kBothOpeners;
  // They also wait behind its packets on the same tuple for the address's other owners.
  for (const Connection* const other : context_.ledger.ListConnections(sent.flow, side, connection.ports[side])) {
    condition.needs_all_holders |= side == sent.side && other != &connection && other->ends[side].past_openers != 0;
  }
  // On a tuple without an entry, a restarted switch holds an open for its first lease, and later packets behind it.
  condition.needs_relay = side == sent.side && !end.HasTableEntry(host) &&
                          sent.time < GetHost(connection, side).started_at() + kMaxHoldTime;
  condition.needs_two_holders = is_same_host && !(end.HasTableEntry(host) && end.copies[host]->has_delivered_locally);
  return condition;
}

bool LivenessChecker::IsRouteKnown(const SentPacket& sent, const Connection& connection) const {
  const Fleet& fleet = context_.fleet;
  const Side receiver = 1 - sent.side;
  const RealTime sync_time = fleet.GetSyncTime(GetHost(connection, sent.side), sent.time);
  const End& sender_end = connection.ends[sent.side];
  if (connection.vms[receiver].address == kVirtualAddress) {
    const size_t tenant = connection.vms[receiver].vm.tenant;
    for (const size_t slot : kVirtualSlots) {
      const Attachment& owner = context_.editor.GetAttachment(tenant, slot);
      if (owner.is_changing || owner.acknowledged_at > sync_time) return false;
    }
    // Entries choose among the owners.
    return replicas_.GetState(sent.port).restored_at <= sent.time;
  }
  if (GetAttachment(connection, receiver).acknowledged_at <= sync_time) return true;
  // Otherwise the receiver's new host must have announced its binding.
  const End& receiver_end = connection.ends[receiver];
  const SwitchNode& new_host = GetHost(connection, receiver);
  const RealTime announce_time = sent.time - kRecoveryTime;
  return std::ranges::all_of(connection.ends,
                             [&](const End& end) {
                               return end.is_retained &&
                                      end.retained_since <
                                          replicas_.GetState(connection.ports[receiver]).restore_started_at;
                             }) &&
         sender_end.HasTableEntry(sent.host) && sender_end.copies[sent.host]->created_at <= announce_time &&
         receiver_end.HasTableEntry(new_host.index()) && receiver_end.changed_at <= announce_time &&
         GetAttachment(connection, receiver).acknowledged_at <=
             fleet.GetSyncTime(new_host, sent.time - kExchangeTime) &&
         fleet.CanCommunicate({announce_time, sent.time}, new_host, GetHost(connection, sent.side)) &&
         fleet.HasTimeForRetries({announce_time, sent.time}, kAnnouncementInterval, new_host,
                                 GetHost(connection, sent.side));
}

bool LivenessChecker::AreConditionsMet(const SentPacket& sent, const Conditions& conditions) const {
  const Fleet& fleet = context_.fleet;
  const Connection& connection = *conditions.connection;
  const Interval interval{sent.time, context_.world.now()};
  const SwitchNode& first = GetHost(connection, 0);
  const SwitchNode& second = GetHost(connection, 1);
  // A switch that is cut off from the relays depends on the other's answers.
  const int connected_count = fleet.IsConnected(interval, first) + fleet.IsConnected(interval, second);
  const bool has_leases =
      connected_count == 2 || (connected_count == 1 && !conditions.needs_admission &&
                               fleet.HasTimeForRetries(interval, kLeaseRetryInterval, first, second));
  return (conditions.openers & ~context_.ledger.GetSurelyAllowed(connection, interval)) == 0 &&
         fleet.CanCommunicate(interval.ExtendStart(kExchangeTime), first, second) && has_leases &&
         IsEndReady(sent, conditions, 0) && IsEndReady(sent, conditions, 1) &&
         (!conditions.syn_time || AreNotesIntact(sent, conditions));
}

bool LivenessChecker::IsEndReady(const SentPacket& sent, const Conditions& conditions, Side side) const {
  const Connection& connection = *conditions.connection;
  const PortId port = connection.ports[side];
  const Attachment& attachment = GetAttachment(connection, side);
  const SwitchNode& host = GetHost(connection, side);
  if (attachment.port != port || attachment.is_changing || !attachment.settings.is_bound ||
      attachment.arrival_time > sent.time || attachment.acknowledged_at > context_.fleet.GetSyncTime(host, sent.time)) {
    return false;
  }
  // The entries from which the conditions follow must not have ended, or gained another orientation.
  const End& end = connection.ends[side];
  if (end.ended_at >= sent.time && !conditions.needs_admission) return false;
  if (connection.protocol == Protocol::kTcp) {
    for (const Side opener : kSides) {
      if (end.syn_ack_seen_at[opener] >= sent.time && (conditions.openers & GetOpener(opener)) == 0 &&
          context_.vms.GetEstablishedOpeners(connection.flow, connection.ports) == 0) {
        return false;
      }
    }
  } else if (end.retained_since >= sent.time && (end.datagram_opener & ~conditions.openers) != 0 &&
             (conditions.needs_admission || RetainsConfirmedEntry(connection, side))) {
    return false;
  }

  const EndCondition& condition = conditions.ends[side];
  if (condition.needs_relay && !context_.fleet.IsConnected({sent.time, context_.world.now()}, host)) return false;
  const bool needs_entry = condition.is_restoring && !condition.entry_sources[host.index()];
  if (!needs_entry && !condition.needs_all_holders && !condition.needs_two_holders) return true;
  if (!needs_entry && replicas_.AreCommittedHoldersAvailable(port, {sent.time, context_.world.now()})) return true;
  const std::optional<SwitchSet> available = replicas_.FindAvailableHolders(port, {sent.time, context_.world.now()});
  if (!available || (needs_entry && (*available & condition.entry_sources).none())) return false;
  const PortPlacement& placement = context_.placements.GetPlacement(port);
  if (*available == placement.holders) return true;
  return !condition.needs_all_holders &&
         (!condition.needs_two_holders || (*available & placement.GetOtherHolders()).count() >= 2);
}

// A note is not replicated, and another handshake on the tuple overwrites or clears it.
bool LivenessChecker::AreNotesIntact(const SentPacket& sent, const Conditions& conditions) const {
  const RealTime syn_time = *conditions.syn_time;
  const std::vector<HandshakeInput>& inputs = handshake_inputs_.at(sent.flow);
  const auto is_foreign = [&](const HandshakeInput& input) {
    const SentPacket& other = context_.vms.record().sent[input.packet];
    if (other.segment.kind == kRefusal && other.segment.answered_syn.isn != sent.segment.answered_syn.isn) return false;
    return input.time + kMaxHoldTime >= syn_time && &other != &sent &&
           other.segment.local_isn != sent.segment.answered_syn.isn &&
           !(sent.segment.kind == kSynAck && other.segment.local_isn == sent.segment.local_isn);
  };
  const auto has_same_table = [&](PortId port) { return replicas_.GetState(port).restored_at <= syn_time; };
  return sent.time < syn_time + kNoteLifetime && std::ranges::none_of(inputs, is_foreign) &&
         std::ranges::all_of(conditions.connection->ports, has_same_table);
}

bool LivenessChecker::MayLackNote(const SentPacket& sent, const Connection& connection) const {
  Conditions conditions{.syn_time = sent.segment.answered_syn.time};
  conditions.connection = &connection;
  return !AreNotesIntact(sent, conditions);
}

void LivenessChecker::CheckRequiredPackets() const {
  for (const auto& [packet, check, wrong_receiver] : required_packets_) {
    const SentPacket& sent = context_.vms.record().sent[packet];
    if (wrong_receiver != PortId{} && sent.receiver == wrong_receiver) {
      context_.world.ReportViolation("route", sent.time,
                                     fmt::format("flow {} packet {} reached the previous owner", sent.flow, packet));
    }
    if (sent.is_lost || sent.delivered_at <= sent.time + kMaxDeliveryTime) continue;
    context_.world.ReportViolation(check, sent.time,
                                   fmt::format("flow {} packet {} was {}", sent.flow, packet,
                                               sent.delivered_at == RealTime::max() ? "lost" : "late"));
  }
}

}  // namespace epochwall::simulator
