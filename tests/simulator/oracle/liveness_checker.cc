#include "liveness_checker.h"

namespace epochwall::simulator {
namespace {

using enum PacketKind;

// Longer than a packet takes if it waits for nothing.
constexpr Duration kTransitTime = 50ms;
// The longest that a switch waits to repeat an announcement, and its request for a sender's lease and verdict.
constexpr Duration kAnnouncementInterval = 640ms;
constexpr Duration kLeaseRetryInterval = 100ms;
// Of a switch whose holders are all silent.
constexpr Duration kPingInterval = 250ms;
// Just under a handshake's idle timeout.
constexpr Duration kSynEntryLifetime = 119s;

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
                            routes_.MayAwaitPin(sent, side, connection.ports[side]) ||
                            !context_.fleet.IsConnected({sent.time, sent.time}, GetHost(connection, side));
  }
  // It may be the packet that pins one of several owners.
  conditions->may_wait |= conditions->needs_admission && sent.segment.kind != kSyn &&
                          std::ranges::count(connection.vms, kVirtualAddress, &VmAddress::address) != 0;
  return conditions;
}

// Whether the pins of both ends must let the packet use one of the connections of `alternatives`.
bool LivenessChecker::IsRouteCertain(const SentPacket& sent, const std::vector<Conditions>& alternatives) const {
  const PacketKind kind = sent.segment.kind;
  if (kind == kSynAck || kind == kRefusal) return true;  // Its SYN entry routes it.
  RouteChecker::Ports destinations = routes_.ListDestinations(sent);
  for (const Conditions& conditions : alternatives) {
    const PortId receiver = conditions.connection->ports[1 - sent.side];
    destinations.erase(receiver);
    if (kind > kSyn && routes_.MayExpectOtherSender(sent, receiver)) return false;
  }
  return destinations.empty();
}

void LivenessChecker::ObserveSend(size_t packet, const std::vector<Connection*>& connections) {
  std::vector<Conditions> alternatives;
  for (const Connection* const connection : connections) {
    const std::optional<Conditions> found = FindConditions(context_.vms.record().sent[packet], *connection);
    if (!found) return;
    alternatives.push_back(*found);
  }
  if (alternatives.empty()) return;
  const bool may_wait = std::ranges::any_of(alternatives, &Conditions::may_wait);
  context_.world.ScheduleAfter(
      may_wait ? kMaxDeliveryTime : kTransitTime,
      [this, packet, alternatives = std::move(alternatives)] { JudgePacket(packet, alternatives); });
}

bool LivenessChecker::MayHaveLateHolder(PortId port, Interval interval) const {
  return replicas_.FindAvailableHolders(port, interval) != context_.placements.GetPlacement(port).holders;
}

// A holder that is down is not awaited. One that fails or returns meanwhile starts the wait again, as does a lost ping.
bool LivenessChecker::MayAwaitSeveralHolders(const SentPacket& sent, const Connection& connection) const {
  const Fleet& fleet = context_.fleet;
  const PortId port = connection.ports[1 - sent.side];
  const SwitchNode& host = GetHost(connection, 1 - sent.side);
  const Interval interval{sent.time, context_.world.now()};
  const SwitchSet unavailable = context_.placements.GetPlacement(port).GetOtherHolders() &
                                ~replicas_.FindAvailableHolders(port, interval).value_or(0);
  const auto may_be_awaited = [&](const SwitchNode& holder) {
    const Interval outage = interval.ExtendStart(kExchangeTime);
    return unavailable[holder.index()] && !fleet.HasOutageThroughout(outage, holder) &&
           !fleet.HasOutageThroughout(outage, holder, &host);
  };
  return unavailable.count() > 1 &&
         (std::ranges::any_of(fleet.switches, may_be_awaited) ||
          !fleet.HasTimeForRetries(interval, kPingInterval, host, GetHost(connection, sent.side)));
}

void LivenessChecker::JudgePacket(size_t packet, const std::vector<Conditions>& alternatives) {
  const SentPacket& sent = context_.vms.record().sent[packet];
  const auto are_met = [&](const Conditions& conditions) { return AreConditionsMet(sent, conditions); };
  if (!std::ranges::all_of(alternatives, are_met) || !IsRouteCertain(sent, alternatives)) return;
  const Conditions& conditions = alternatives.front();
  // An open may wait until its holders' failure is noticed, so its conditions must hold until its deadline.
  const Duration remaining_time = sent.time + kMaxDeliveryTime - context_.world.now();
  if (conditions.ends[1 - sent.side].awaits_late_holders && sent.delivered_at == RealTime::max() &&
      MayHaveLateHolder(conditions.connection->ports[1 - sent.side], {sent.time, context_.world.now()}) &&
      !std::ranges::any_of(alternatives, &Conditions::may_wait) && remaining_time > 0s) {
    context_.world.ScheduleAfter(remaining_time, [this, packet, alternatives] { JudgePacket(packet, alternatives); });
    return;
  }
  required_packets_.push_back({packet, conditions.needs_admission ? "live" : "P2"});
  restored_count_ += std::ranges::any_of(kSides, [&](Side side) {
    const End& end = conditions.connection->ends[side];
    return end.is_retained &&
           end.retained_since < replicas_.GetState(conditions.connection->ports[side]).restore_started_at;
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
    if (!conditions.needs_admission && RetainsConfirmedEntry(connection, side)) {
      condition.entry_sources = end.confirmed_copies & ~end.inherited_copies;
      condition.inherited_sources = end.confirmed_copies & end.inherited_copies;
    }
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
  // An unread holder may have the pin of another owner, unless the first restored entry is itself pinned.
  const bool is_entry_pinned =
      is_tcp && condition.entry_sources.any() && !routes_.HasHadSeveralPeers(sent, side, connection.ports[side]);
  condition.needs_all_holders |=
      condition.is_restoring && connection.vms[1 - side].address == kVirtualAddress && !is_entry_pinned;
  // A restarted switch holds an open or a SYN-ACK for its first lease, and the VM's later packets behind it.
  const RealTime start_time = GetHost(connection, side).started_at();
  condition.needs_relay = side == sent.side && sent.time < start_time + kMaxHoldTime &&
                          (!end.HasTableEntry(host) || end.syn_ack_sent_at > start_time - kMaxHoldTime);
  condition.needs_two_holders = is_same_host && !(end.HasTableEntry(host) && end.copies[host]->has_delivered_locally);
  const bool is_opening =
      is_tcp ? sent.segment.kind == kSynAck
             : !end.HasTableEntry(host) || (!end.copies[host]->is_opener && !end.copies[host]->has_delivered);
  condition.awaits_late_holders = side != sent.side && is_opening;
  return condition;
}

bool LivenessChecker::IsRouteKnown(const SentPacket& sent, const Connection& connection) const {
  const Fleet& fleet = context_.fleet;
  const Side receiver = 1 - sent.side;
  const RealTime sync_time = fleet.GetSyncTime(GetHost(connection, sent.side), sent.time);
  const End& sender_end = connection.ends[sent.side];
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
         (!conditions.syn_time || AreSynEntriesIntact(sent, conditions));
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
  const bool needs_all_holders = condition.needs_all_holders || routes_.MayAwaitPin(sent, side, port);
  // A wait that began after the packet was sent can outlast the interval that is judged here.
  if (needs_all_holders && !conditions.may_wait && sent.delivered_at == RealTime::max()) return false;
  if (condition.awaits_late_holders && sent.delivered_at == RealTime::max() && MayAwaitSeveralHolders(sent, connection))
    return false;
  if (!needs_entry && !needs_all_holders && !condition.needs_two_holders) return true;
  if (!needs_entry && replicas_.AreCommittedHoldersAvailable(port, {sent.time, context_.world.now()})) return true;
  const std::optional<SwitchSet> available = replicas_.FindAvailableHolders(port, {sent.time, context_.world.now()});
  const PortPlacement& placement = context_.placements.GetPlacement(port);
  const SwitchSet sources =
      condition.entry_sources | (available == placement.holders ? condition.inherited_sources : 0);
  if (!available || (needs_entry && (*available & sources).none())) return false;
  if (*available == placement.holders) return true;
  return !needs_all_holders &&
         (!condition.needs_two_holders || (*available & placement.GetOtherHolders()).count() >= 2);
}

// A SYN entry is not replicated, and another handshake on the tuple overwrites or clears it.
bool LivenessChecker::AreSynEntriesIntact(const SentPacket& sent, const Conditions& conditions) const {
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
  return sent.time < syn_time + kSynEntryLifetime && std::ranges::none_of(inputs, is_foreign) &&
         std::ranges::all_of(conditions.connection->ports, has_same_table);
}

bool LivenessChecker::MayLackSynEntry(const SentPacket& sent, const Connection& connection) const {
  Conditions conditions{.syn_time = sent.segment.answered_syn.time};
  conditions.connection = &connection;
  return !AreSynEntriesIntact(sent, conditions);
}

void LivenessChecker::CheckRequiredPackets() const {
  for (const auto& [packet, check] : required_packets_) {
    const SentPacket& sent = context_.vms.record().sent[packet];
    if (sent.is_lost || sent.delivered_at <= sent.time + kMaxDeliveryTime) continue;
    context_.world.ReportViolation(check, sent.time,
                                   fmt::format("flow {} packet {} was {}", sent.flow, packet,
                                               sent.delivered_at == RealTime::max() ? "lost" : "late"));
  }
}

}  // namespace epochwall::simulator
