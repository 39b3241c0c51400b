#include "retention_tracker.h"

namespace epochwall::simulator {
namespace {

// A paused process may get a message this late.
constexpr Duration kMaxMessageDelay = 10s;

bool HasListedTable(const End& end) {
  for (size_t host = 0; host < kSwitchCount; ++host) {
    if (end.listed_copies[host] && end.copies[host]->IsTable()) return true;
  }
  return false;
}

std::string DescribeCopy(const std::optional<Copy>& copy) {
  if (!copy) return "none";
  return fmt::format("{} {}, {}, {}, ID {:08x}", copy->binding != 0 ? "table" : "replica",
                     copy->binding != 0 ? copy->binding : copy->listing, copy->is_opener ? "opener" : "responder",
                     copy->is_confirmed ? "confirmed" : "tentative", copy->id);
}

}  // namespace

void RetentionTracker::ScanSwitch(const SwitchNode& node) {
  if (node.is_running()) {
    start_epochs_[node.index()] = node.GetDatapath().GetTable().pages().progress().start_epoch;
    for (const auto& [port, partition] : node.GetDatapath().GetTable().partitions()) {
      const conntrack::PartitionHeader& header = *partition.header;
      if (header.binding == 0 || header.binding != context_.placements.GetPlacement(port).binding) continue;
      writers_[port] = {header.binding, header.writer};
    }
  }
  for (const auto& [connection, side, copy, has_left_pin] : scanners_[node.index()].ScanTable(context_, node)) {
    // One step may delete a table's entry and create another.
    const std::optional<TrackedCopy>& old = connection->ends[side].copies[node.index()];
    if (old && copy && old->IsTable() && (old->id != copy->id || old->is_opener != copy->is_opener)) {
      HandleCopyChange(*connection, side, node.index(), std::nullopt);
    }
    HandleCopyChange(*connection, side, node.index(), copy, has_left_pin);
  }
}

void RetentionTracker::CheckDelivery(const SentPacket& sent, const Connection& connection, const SwitchNode& node,
                                     bool may_lack_syn_entry) const {
  const End& sender = connection.ends[sent.side];
  const End& receiver = connection.ends[1 - sent.side];
  const bool has_entry = receiver.HasTableEntry(node.index());
  const bool is_datagram = sent.segment.kind == PacketKind::kDatagram;
  const auto [changed_at, openers] = connection.flow_openers.back();
  // In a simultaneous open, the SYN-ACK may find its receiver in the middle of a reversal.
  const bool is_answer = sent.segment.kind == PacketKind::kSynAck && sent.segment.openers != kBothOpeners;
  const bool opens = is_datagram ? openers == 0 && changed_at < sent.time : is_answer;
  // A switch that paused before the send may have turned its table into a replica since.
  // A later packet of the batch may have begun a reversal.
  const auto is_after_gate = [&](const Deletion& deletion) {
    return deletion.step.first == node.index() && deletion.step.second > node.delivered_step().number;
  };
  const bool had_entry = receiver.copies[node.index()] || std::ranges::any_of(receiver.deletions, is_after_gate);
  // The sender's entry alone may carry a SYN-ACK that its switch has seen before.
  const auto is_same_syn_ack = [&](size_t packet) {
    return context_.vms.record().sent[packet].segment.answered_syn.isn == sent.segment.answered_syn.isn;
  };
  const bool lacks_entry =
      !had_entry && !(may_lack_syn_entry && std::ranges::count_if(sender.syn_ack_inputs, is_same_syn_ack) > 1);
  if (opens && (lacks_entry || (!is_datagram && sender.past_openers == 0))) {
    context_.ledger.ReportViolation("recording", connection, 1 - sent.side, "an open left no entry");
  }
  const bool echoes_id = is_datagram && has_entry && sender.HasTableEntry(sent.host) && sender.changed_at < sent.time &&
                         sender.copies[sent.host]->id == receiver.copies[node.index()]->id;
  if (echoes_id && !receiver.copies[node.index()]->is_confirmed) {
    context_.ledger.ReportViolation("recording", connection, 1 - sent.side, "a reply did not confirm the entry");
  }
}

void RetentionTracker::HandleWipe(const SwitchNode& node) {
  start_epochs_[node.index()] = 0;
  for (const auto& [connection, side, copy, has_left_pin] : scanners_[node.index()].ScanTable(context_, node)) {
    connection->ends[side].copies[node.index()].reset();
    UpdateListedCopies(*connection, side);
  }
  for (const auto& [port, vm] : context_.editor.ports()) {
    const PortPlacement& placement = context_.placements.GetPlacement(port);
    if (placement.host == node.index()) writers_.erase(port);
    if (placement.deferred_holders.any()) UpdatePortCopies(port);
  }
}

uint64_t RetentionTracker::GetWriter(PortId port) const {
  const auto found = writers_.find(port);
  const bool is_current =
      found != writers_.end() && found->second.first == context_.placements.GetPlacement(port).binding;
  return is_current ? found->second.second : 0;
}

bool RetentionTracker::AreOverridesKnown(PortId port, size_t holder) const {
  const PortPlacement& placement = context_.placements.GetPlacement(port);
  if (placement.deferred_by[holder] == GetWriter(port)) return true;
  const Epoch since = placement.deferred_since[holder];
  for (size_t other = 0; other < kSwitchCount; ++other) {
    const bool has_witnessed = placement.holders[other] && placement.listed_since[other] <= since &&
                               start_epochs_[other] != 0 && start_epochs_[other] < since;
    if (has_witnessed &&
        (!placement.deferred_holders[other] ||
         (placement.host != other && placement.deferred_since[other] > since && AreOverridesKnown(port, other))))
      return true;
  }
  return false;
}

// A later SYN-ACK on the tuple overrides the copy before it creates an entry, whatever its orientation and remote port.
bool RetentionTracker::MayBeOverridden(const Connection& connection, Side side, const PortPlacement& placement,
                                       size_t holder) const {
  if (!placement.deferred_holders[holder] || connection.protocol != Protocol::kTcp) return false;
  const RealTime earliest_time =
      std::max(connection.ends[side].retained_since,
               context_.placements.GetCommitTime(placement.deferred_since[holder]) - kMaxHoldTime);
  return std::ranges::any_of(
      context_.ledger.ListConnections(connection.flow, side, connection.ports[side]),
      [&](const Connection* other) { return std::ranges::max(other->ends[side].syn_ack_seen_at) > earliest_time; });
}

void RetentionTracker::UpdatePortCopies(PortId port) {
  for (auto& [key, connection] : context_.ledger.connections()) {
    for (const Side side : kSides) {
      if (key.ports[side] == port) UpdateListedCopies(connection, side);
    }
  }
}

SwitchSet RetentionTracker::HandlePlacementChange(PortId port, const PortPlacement& previous) {
  const Fleet& fleet = context_.fleet;
  const Interval recent{context_.world.now() - kMaxMessageDelay, context_.world.now()};
  SwitchSet responsive;
  for (const SwitchNode& node : fleet.switches) {
    responsive[node.index()] = fleet.IsConnected(recent, node) &&
                               (!previous.host || fleet.CanCommunicate(recent, node, fleet.switches[*previous.host]));
  }
  SwitchSet abandoned_holders;
  for (auto& [key, connection] : context_.ledger.connections()) {
    for (const Side side : kSides) {
      if (key.ports[side] != port) continue;
      End& end = connection.ends[side];
      SwitchSet previous_copies = end.is_retained ? end.listed_copies : SwitchSet();
      // The table that deferred a holder has ended, and no witness of the deferral is left.
      const PortPlacement& placement = context_.placements.GetPlacement(port);
      for (size_t holder = 0; holder < kSwitchCount && connection.protocol == Protocol::kTcp; ++holder) {
        if (placement.deferred_holders[holder] && (placement.host == holder || !AreOverridesKnown(port, holder)))
          previous_copies.reset(holder);
        const auto has_override = [&](const CopyScanner& scanner) {
          return scanner.HasPinSince(context_, connection, side, previous.deferred_since[holder]);
        };
        if (MayBeOverridden(connection, side, previous, holder) && std::ranges::any_of(scanners_, has_override))
          previous_copies.reset(holder);
      }
      const bool must_remain = (previous_copies & responsive).any();
      UpdateListedCopies(connection, side);
      if (must_remain && !end.is_retained) {
        context_.ledger.ReportViolation("retention", connection, side, "a responsive holder was delisted unread");
      }
      // A table deletes the entries for a deleted port, so only silent holders may still have them.
      if (!end.is_retained && !HasDeletedPort(connection)) abandoned_holders |= previous_copies;
      CheckInvariant(connection, side);
    }
  }
  return abandoned_holders;
}

void RetentionTracker::HandleCopyChange(Connection& connection, Side side, size_t host, const std::optional<Copy>& copy,
                                        bool has_left_pin) {
  const RealTime now = context_.world.now();
  if (context_.world.is_tracing()) {
    context_.world.Trace("flow {} side {} port {} to {}: switch-{} has {}", connection.flow, side,
                         ToNumber(connection.ports[side]), ToNumber(connection.ports[1 - side]), host,
                         DescribeCopy(copy));
  }
  End& end = connection.ends[side];
  std::optional<TrackedCopy>& tracked = end.copies[host];
  const bool was_listed = end.listed_copies[host];
  if (!copy) {
    const bool was_table = tracked->IsTable();
    const Openers opposite = GetOpener(tracked->is_opener ? 1 - side : side);
    const Openers established = context_.vms.GetEstablishedOpeners(connection.flow, connection.ports);
    const bool is_overridden =
        has_left_pin &&
        MayBeOverridden(connection, side, context_.placements.GetPlacement(connection.ports[side]), host);
    const bool is_replaced =
        is_overridden || ((end.GetHandshakeOpeners() & opposite) != 0 && established != (kBothOpeners ^ opposite));
    // A previous host that is unaware of a migration cannot know that a later handshake has superseded the one it got.
    const bool is_replaced_at_previous_host =
        was_table && (tracked->syn_ack_openers & opposite) != 0 &&
        tracked->binding != context_.placements.GetPlacement(connection.ports[side]).binding;
    if (was_listed && !is_replaced && !is_replaced_at_previous_host && !HasDeletedPort(connection))
      CheckDeletion(connection, side, host);
    if (was_table)
      end.deletions.push_back(
          {*tracked, now, MayExpire(connection, *tracked), {host, context_.fleet.switches[host].step_number()}});
    tracked.reset();
    UpdateListedCopies(connection, side);
    // A table can restore and replace an entry within one step, which only its replicas show.
    if (was_listed && (was_table || is_replaced) && !HasListedTable(end)) EndRetention(connection, side);
    return;
  }
  const bool is_new_in_partition = !tracked || tracked->binding != copy->binding;
  // A holder's answer may outlive its copy.
  const bool is_restored = (is_new_in_partition || !tracked->is_confirmed) &&
                           copy->is_opener == end.last_recorded_as_opener &&
                           end.confirmed_copy_until >= now - kMaxMessageDelay;
  if (is_new_in_partition) tracked = TrackedCopy{.created_at = tracked ? tracked->created_at : now, .active_at = now};
  static_cast<Copy&>(*tracked) = *copy;
  tracked->step_number = context_.fleet.switches[host].step_number();
  // The port's host may not know yet that the holder is delisted.
  if (copy->is_confirmed) end.confirmed_copy_history.set(host);
  UpdateListedCopies(connection, side);
  // An ID first appears at the end whose VM sent the datagram.
  const bool is_new_id = connection.ids.try_emplace(copy->id, Connection::DatagramId{side}).second;
  const bool is_tcp = connection.protocol == Protocol::kTcp;
  if (is_new_id && !is_tcp && unused_datagram_counts_[{connection.flow, connection.ports[side]}]-- == 0) {
    context_.ledger.ReportViolation("invariant", connection, side,
                                    "a flow was opened without a datagram from its opener");
  }
  // A previous host that is unaware of a migration may expire an entry of which the new host has a copy.
  const bool has_expired = std::ranges::any_of(end.deletions, [&](const Deletion& deletion) {
    return deletion.is_expiry && deletion.id == end.id && deletion.binding == copy->binding &&
           deletion.time >= end.retained_since &&
           deletion.binding < context_.placements.GetPlacement(connection.ports[side]).binding;
  });
  if (is_new_id && !is_tcp && end.is_retained && !has_expired) {
    context_.ledger.ReportViolation("retention", connection, side, "a datagram replaced a retained entry");
  }
  const bool is_created =
      (is_new_id && !is_tcp) || end.past_openers == 0 ||
      (copy->binding != 0 && end.listed_copies[host] && copy->is_opener != end.last_recorded_as_opener);
  if (is_created && context_.fleet.switches[host].GetRelayContactTime() < now - kDeadline) {
    context_.ledger.ReportViolation("P1", connection, side, "a host that was cut off created an entry");
  }
  if (tracked->IsTable() && end.listed_copies[host]) RecordEntry(connection, side, host, is_restored);
  CheckInvariant(connection, side);
}

void RetentionTracker::RecordEntry(Connection& connection, Side side, size_t host, bool is_restored) {
  End& end = connection.ends[side];
  const TrackedCopy& copy = *end.copies[host];
  const bool is_tcp = connection.protocol == Protocol::kTcp;
  const Openers openers = is_tcp ? end.GetHandshakeOpeners() : GetOpener(connection.ids.at(copy.id).opener);
  if ((openers & GetOpener(copy.is_opener ? side : 1 - side)) == 0) {
    context_.ledger.ReportViolation("invariant", connection, side, "the table's orientation is not what the VM did");
  }
  // A previous host that is unaware of a migration also overrides the copies of the deferrals that it has applied.
  if (copy.binding < context_.placements.GetPlacement(connection.ports[side]).binding &&
      copy.is_opener != end.last_recorded_as_opener) {
    end.last_table_epoch = std::max(end.last_table_epoch, context_.fleet.switches[host].GetAppliedEpoch());
    UpdateListedCopies(connection, side);
  }
  if (std::exchange(end.last_recorded_as_opener, copy.is_opener) != copy.is_opener && end.is_retained) {
    if (!is_tcp) context_.ledger.ReportViolation("retention", connection, side, "a retained entry was reversed");
    EndRetention(connection, side);
  }
  const RealTime now = context_.world.now();
  if (!std::exchange(end.is_retained, true)) {
    end.retained_since = now;
    end.confirmed_copy_history.reset();
    end.was_restored = false;
    UpdateListedCopies(connection, side);
  }
  end.was_restored |= is_restored;
  end.changed_at = now;
  end.past_openers |= openers;
  end.id = copy.id;
  if (!is_tcp) end.datagram_opener = openers;
  UpdateDatagramFlow(connection);
}

void RetentionTracker::CheckDeletion(const Connection& connection, Side side, size_t host) const {
  const End& end = connection.ends[side];
  const TrackedCopy& copy = *end.copies[host];
  bool is_allowed = false;
  if (copy.IsTable()) {
    is_allowed = MayExpire(connection, copy);
  } else {
    // The deletion of an earlier entry may still be on its way.
    const RealTime earliest_time = copy.created_at - kMaxMessageDelay;
    // A holder serves only the binding of its applied epoch.
    const Epoch binding =
        context_.placements.GetBindingAt(connection.ports[side], context_.fleet.switches[host].GetAppliedEpoch());
    const auto is_cause = [&](const Deletion& deletion) {
      return deletion.binding == binding && deletion.is_opener == copy.is_opener && deletion.time >= earliest_time;
    };
    is_allowed = !end.is_retained || end.ended_at >= earliest_time || std::ranges::any_of(end.deletions, is_cause);
  }
  if (is_allowed) return;
  context_.ledger.ReportViolation("retention", connection, side, fmt::format("switch-{} deleted its copy", host));
}

bool RetentionTracker::MayExpire(const Connection& connection, const TrackedCopy& copy) const {
  return context_.world.now() - copy.active_at >= kSlowestClockRate * GetMinTimeout(connection, copy);
}

// The idle timeouts of docs/connections.md. Of several that may apply, the shortest.
Duration RetentionTracker::GetMinTimeout(const Connection& connection, const TrackedCopy& copy) const {
  if (connection.protocol == Protocol::kUdp) return copy.is_replied ? 180s : 60s;
  if (context_.vms.GetEstablishedOpeners(connection.flow, connection.ports) == 0) return 30s;
  return HasPlausibleReset(connection) ? Duration(30s) : 3h;
}

// One whose sequence number is exactly the end of a segment of the current connection.
bool RetentionTracker::HasPlausibleReset(const Connection& connection) const {
  std::set<std::pair<Side, uint32_t>> next_sequences;
  std::set<std::pair<Side, uint32_t>> resets;
  for (const SentPacket& sent : context_.vms.record().sent) {
    const Segment& segment = sent.segment;
    if (sent.flow != connection.flow) continue;
    if (segment.kind >= PacketKind::kChallengeReset) {
      resets.emplace(sent.side, segment.sequence);
    } else if (context_.vms.AreBothInConnection(sent, connection.ports[1 - sent.side])) {
      next_sequences.emplace(sent.side, segment.local_isn + 1);
      next_sequences.emplace(sent.side, segment.sequence + (segment.kind == PacketKind::kData ? kTcpPayloadSize : 0));
    }
  }
  return std::ranges::any_of(resets, [&](const auto& reset) { return next_sequences.contains(reset); });
}

void RetentionTracker::CheckInvariant(const Connection& connection, Side side) const {
  const End& end = connection.ends[side];
  for (size_t host = 0; host < kSwitchCount; ++host) {
    if (end.listed_copies[host] && end.copies[host]->is_opener != end.last_recorded_as_opener) {
      context_.ledger.ReportViolation("invariant", connection, side, fmt::format("switch-{} has a stale copy", host));
    }
  }
}

void RetentionTracker::UpdateListedCopies(Connection& connection, Side side) {
  End& end = connection.ends[side];
  const PortPlacement& placement = context_.placements.GetPlacement(connection.ports[side]);
  const uint64_t writer = GetWriter(connection.ports[side]);
  if (placement.host && end.copies[*placement.host] && end.copies[*placement.host]->binding == placement.binding) {
    end.last_writer = writer;
    end.last_table_epoch = placement.epoch;
  }
  for (size_t host = 0; host < kSwitchCount; ++host) {
    const std::optional<TrackedCopy>& copy = end.copies[host];
    // A deferred holder that becomes the port's host keeps its TCP entries outside the table until they prove valid.
    const bool is_void =
        placement.deferred_holders[host] && connection.protocol == Protocol::kTcp &&
        (placement.host == host || !AreOverridesKnown(connection.ports[side], host) ||
         (writer != 0 && end.last_writer == writer) || end.last_table_epoch >= placement.deferred_since[host]);
    const Epoch since =
        connection.protocol == Protocol::kTcp ? placement.listed_since[host] : placement.non_tcp_listed_since[host];
    end.listed_copies[host] =
        copy && ((placement.host == host && placement.binding == copy->binding) ||
                 (placement.holders[host] && !is_void && since <= std::max(copy->binding, copy->listing)));
    end.inherited_copies[host] = connection.protocol == Protocol::kTcp && placement.deferred_holders[host] &&
                                 placement.host != host && placement.deferred_by[host] != writer;
    end.confirmed_copies[host] = end.listed_copies[host] && copy->is_confirmed;
  }
  end.confirmed_copy_history |= end.confirmed_copies;
  end.confirmed_copy_until =
      end.confirmed_copies.any() ? RealTime::max() : std::min(end.confirmed_copy_until, context_.world.now());
  if (end.listed_copies.none()) EndRetention(connection, side);
}

void RetentionTracker::EndRetention(Connection& connection, Side side) {
  End& end = connection.ends[side];
  if (!std::exchange(end.is_retained, false)) return;
  context_.world.Trace("flow {} side {} port {}: retains no entry", connection.flow, side,
                       ToNumber(connection.ports[side]));
  end.ended_at = end.changed_at = context_.world.now();
  UpdateDatagramFlow(connection);
}

// A flow is opened by its first admitted datagram, and lasts while either end retains its entry.
void RetentionTracker::UpdateDatagramFlow(Connection& connection) {
  if (connection.protocol == Protocol::kTcp) return;
  for (const Side opener : kSides) {
    const auto has_orientation = [&](const End& end) {
      return end.is_retained && end.datagram_opener == GetOpener(opener);
    };
    if (!has_orientation(connection.ends[1 - opener])) continue;
    for (const End& end : connection.ends) {
      if (has_orientation(end)) connection.ids.at(end.id).is_admitted = true;
    }
  }
  Openers openers = 0;
  for (const Side side : kSides) openers |= connection.IsInFlow(side) ? connection.ends[side].datagram_opener : 0;
  // A late duplicate can make the ends disagree, which does not reverse the flow that lasts.
  if (openers != kBothOpeners && openers != connection.flow_openers.back().second) {
    connection.flow_openers.emplace_back(context_.world.now(), openers);
  }
}

bool RetentionTracker::HasDeletedPort(const Connection& connection) const {
  return std::ranges::any_of(connection.ports,
                             [&](PortId port) { return context_.placements.GetPlacement(port).is_deleted; });
}

}  // namespace epochwall::simulator
