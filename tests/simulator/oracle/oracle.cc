#include "oracle.h"

namespace epochwall::simulator {

Oracle::Oracle(Fleet& fleet, Editor& editor, Vms& vms)
    : ledger_(fleet.network.world(), editor, vms),
      placements_(fleet,
                  [this, &editor](PortId port, const PortPlacement& previous) {
                    if (previous.binding == 0) RegisterNewPort(editor, port);
                    const SwitchSet unread_holders = retention_.HandlePlacementChange(port, previous);
                    if (unread_holders.any()) replicas_.CheckAbandonment(port, previous, unread_holders);
                    replicas_.HandlePlacementChange(port, previous);
                  }),
      context_{fleet.network.world(), fleet, editor, vms, placements_, ledger_} {
  vms.SetObserver(*this);
  for (SwitchNode& node : fleet.switches) node.SetStepObserver([this, &node] { ObserveStep(node); });
}

void Oracle::ObserveStep(const SwitchNode& node) {
  retention_.ScanSwitch(node);
  replicas_.ObserveStep(node);
  // A VM's own packets extend its entry's timeout even if they are dropped.
  if (const auto [connection, packet] = std::exchange(processed_datagram_, {}); connection != nullptr) {
    const SentPacket& sent = context_.vms.record().sent[packet];
    RecordActivity(connection->ends[sent.side], node.index(), sent);
  }
  // So do the datagrams that a blocked entry refuses.
  if (End* const end = std::exchange(refusing_end_, nullptr); end != nullptr && end->HasTableEntry(node.index()))
    end->copies[node.index()]->active_at = context_.world.now();
}

// A tenant's first ports are acknowledged before any packet is sent. That of slot 0 is never unbound.
void Oracle::RegisterNewPort(Editor& editor, PortId id) const {
  for (size_t index = 0; index < kTenantCount * kSlotCount; ++index) {
    const size_t tenant = index / kSlotCount;
    const size_t slot = index % kSlotCount;
    if (placements_.GetPlacement(editor.GetAttachment(tenant, 0).port).tenant == placements_.GetPlacement(id).tenant &&
        placements_.OwnsAddress(id, editor.history().GetAddress(slot))) {
      editor.RegisterPort(id, {tenant, slot, editor.history().tenants[tenant].GetLatest().slots[slot].port.generation});
    }
  }
}

void Oracle::HandleWipe(const SwitchNode& node) {
  retention_.HandleWipe(node);
  replicas_.HandleWipe(node);
}

Connection* Oracle::FindDestination(const SentPacket& sent) {
  const Flow& flow = context_.vms.record().flows[sent.flow];
  const size_t address = flow.addresses[1 - sent.side];
  const Attachment* const owner = context_.editor.ResolveOwner(flow.tenant, address);
  if (owner == nullptr) return nullptr;
  Connection* destination = &ledger_.GetConnection(sent.flow, sent.side, sent.port, owner->port);
  // A connection stays with its owner of a virtual address while that one is active, and the newest has the tuple.
  Connection* const other = FindOtherOwner(sent, *destination);
  if (other == nullptr) return destination;
  const End& end = destination->ends[sent.side];
  if (!liveness_.MayHaveTuple(*destination, sent.side)) return other;
  if (sent.segment.kind == PacketKind::kSynAck || sent.segment.kind == PacketKind::kRefusal)
    return sent.segment.peer == owner->port ? destination : other;
  return other->ends[sent.side].GetSelectionTime() > end.GetSelectionTime() ? other : destination;
}

Connection* Oracle::FindOtherOwner(const SentPacket& sent, const Connection& destination) {
  const VmAddress& receiver = destination.vms[1 - sent.side];
  if (receiver.address != kVirtualAddress || sent.segment.kind == PacketKind::kSyn) return nullptr;
  for (const size_t slot : kVirtualSlots) {
    const Attachment& other = context_.editor.GetAttachment(receiver.vm.tenant, slot);
    Connection& connection = ledger_.GetConnection(sent.flow, sent.side, sent.port, other.port);
    if (&connection != &destination && other.settings.IsActive() && other.settings.owns_virtual_address &&
        liveness_.MayHaveTuple(connection, sent.side)) {
      return &connection;
    }
  }
  return nullptr;
}

// Whether `node` has the table of the end that `sent` is for, and must know that its flow is denied.
bool Oracle::IsBlockedAtReceiver(const SentPacket& sent, const Connection& connection, const SwitchNode& node) const {
  const End& end = connection.ends[1 - sent.side];
  const RealTime now = context_.world.now();
  return connection.vms[1 - sent.side].address != kVirtualAddress && end.HasTableEntry(node.index()) &&
         context_.placements.GetPlacement(connection.ports[1 - sent.side]).binding ==
             end.copies[node.index()]->binding &&
         end.retained_since < sent.time && context_.fleet.GetSyncTime(node, now) >= now - kDeadline &&
         (ledger_.GetPossiblyAllowed(connection, now) & end.datagram_opener) == 0;
}

// Whether `node` may not know of a change of the virtual address's owners.
bool Oracle::MayHaveStaleOwners(const Connection& connection, Side side, const SwitchNode& node) const {
  const VmAddress& destination = connection.vms[1 - side];
  if (destination.address != kVirtualAddress) return false;
  const Timeline<TenantPolicy>& timeline = context_.editor.history().tenants[destination.vm.tenant];
  const auto has_other_owners = [&](const TenantPolicy& policy) {
    const auto get_owner = [](const TenantPolicy::Port& port) {
      return port.IsActive() && port.owns_virtual_address ? std::optional(port.generation) : std::nullopt;
    };
    return std::ranges::any_of(kVirtualSlots, [&](size_t slot) {
      return get_owner(policy.slots[slot].port) != get_owner(timeline.GetLatest().slots[slot].port);
    });
  };
  const RealTime now = context_.world.now();
  const RealTime sync_time = std::max(RealTime(), context_.fleet.GetSyncTime(node, now));
  return timeline.HasEnforceableVersion(sync_time, now, has_other_owners);
}

// Whether `node` may have stale owners, or has an entry from before a change of the owners.
bool Oracle::MayChooseOtherOwner(const Connection& connection, Side side, const SwitchNode& node) const {
  if (connection.vms[1 - side].address != kVirtualAddress) return false;
  return MayHaveStaleOwners(connection, side, node) ||
         std::ranges::any_of(
             ledger_.ListConnections(connection.flow, side, connection.ports[side]), [&](const Connection* other) {
               return other != &connection &&
                      (other->ends[side].HasTableEntry(node.index()) || liveness_.MayHaveTuple(*other, side));
             });
}

void Oracle::ObserveSend(size_t packet) {
  const SentPacket& sent = context_.vms.record().sent[packet];
  retention_.ObserveSend(sent);
  if (sent.segment.kind == PacketKind::kSynAck && !sent.segment.is_stray) {
    ledger_.GetConnection(sent.flow, sent.side, sent.port, sent.segment.peer).ends[sent.side].syn_ack_sent_at =
        sent.time;
  }
  const Connection* const connection = FindDestination(sent);
  if (connection == nullptr) return;
  safety_.ObserveSend(sent, *connection);
  const PortId peer =
      sent.segment.kind == PacketKind::kChallengeAck ? sent.segment.answered_syn.port : sent.segment.peer;
  if (peer == PortId{} || peer == connection->ports[1 - sent.side]) {
    liveness_.ObserveSend(packet, *connection, FindOtherOwner(sent, *connection));
  }
}

void Oracle::ObserveInput(size_t packet, const SwitchNode& node, bool is_from_vm) {
  const SentPacket& sent = context_.vms.record().sent[packet];
  liveness_.ObserveInput(packet);
  if (sent.segment.kind == PacketKind::kSynAck && !sent.segment.is_stray) {
    Connection& connection = ledger_.GetConnection(sent.flow, sent.side, sent.port, sent.segment.peer);
    const Side opener = 1 - sent.side;
    connection.ends[opener].syn_ack_seen_at[opener] = context_.world.now();
    connection.ends[opener].selecting_inputs.emplace_back(context_.world.now(), packet);
    if (is_from_vm) {
      connection.ends[sent.side].syn_ack_seen_at[opener] = context_.world.now();
      connection.ends[sent.side].selecting_inputs.emplace_back(context_.world.now(), packet);
    }
    for (End& end : connection.ends) {
      if (end.HasTableEntry(node.index())) end.copies[node.index()]->syn_ack_openers |= GetOpener(opener);
    }
  }
  if (sent.segment.kind == PacketKind::kChallengeAck && is_from_vm) {
    End& end = ledger_.GetConnection(sent.flow, sent.side, sent.port, sent.segment.peer).ends[sent.side];
    if (end.HasTableEntry(node.index()) && !end.copies[node.index()]->is_opener)
      end.tracked_challenge_acks.push_back(packet);
  }
  if (is_from_vm) safety_.ObserveInputFromVm(packet);
  if (sent.segment.kind != PacketKind::kDatagram) return;
  Connection* const connection = FindDestination(sent);
  for (const Connection* const each : ledger_.ListConnections(sent.flow, sent.side, sent.port)) {
    const bool is_excluded =
        each != connection && !MayHaveStaleOwners(*each, sent.side, node) &&
        (connection == nullptr ||
         liveness_.IsRecordedAsNewer(sent, *connection, connection->ends[sent.side].GetSelectionTime(), *each));
    if (is_from_vm && !is_excluded)
      ledger_.connections().at(*each).ends[sent.side].selecting_inputs.emplace_back(context_.world.now(), packet);
  }
  if (connection == nullptr) return;
  End& receiver = connection->ends[1 - sent.side];
  receiver.selecting_inputs.emplace_back(context_.world.now(), packet);
  if (is_from_vm && !MayChooseOtherOwner(*connection, sent.side, node)) processed_datagram_ = {connection, packet};
  if (!is_from_vm && IsBlockedAtReceiver(sent, *connection, node)) refusing_end_ = &receiver;
}

Openers Oracle::ObserveDelivery(size_t packet, const SwitchNode& node, PortId port) {
  const SentPacket& sent = context_.vms.record().sent[packet];
  const Segment& segment = sent.segment;
  const Side receiver = 1 - sent.side;
  Connection& connection = ledger_.GetConnection(sent.flow, sent.side, sent.port, port);
  const Openers openers = safety_.CheckDelivery(packet, connection, node);
  retention_.CheckDelivery(sent, connection, node,
                           segment.kind == PacketKind::kSynAck && liveness_.MayLackNote(sent, connection));
  if (segment.kind == PacketKind::kSynAck && !segment.is_stray && segment.openers != kBothOpeners &&
      segment.peer == port) {
    // A switch keeps its VM's packets in order, so this handshake is later than any SYN-ACK sent before its own packet.
    for (const Side side : kSides) {
      RealTime& passed_at = connection.ends[side].syn_ack_passed_at[receiver];
      passed_at = std::max(passed_at, (side == receiver ? segment.answered_syn.time : sent.time) - 1ns);
    }
  }
  End& end = connection.ends[receiver];
  if (segment.kind == PacketKind::kDatagram) {
    for (const Side side : kSides) {
      End& each = connection.ends[side];
      each.datagram_passed_at = std::max(each.datagram_passed_at, sent.time);
      // The sender's table knows nothing of a datagram from before its wipe or binding.
      const bool is_known = side == receiver || sent.time >= replicas_.GetState(sent.port).restore_started_at;
      if (!each.is_retained && is_known) each.passed_without_entry_at = context_.world.now();
    }
  }
  if (segment.kind == PacketKind::kSyn || segment.kind == PacketKind::kRefusal || !end.HadEntryAtDelivery(node))
    return openers;
  RecordActivity(end, node.index(), sent);
  TrackedCopy& copy = *end.copies[node.index()];
  copy.has_delivered_locally |= sent.host == node.index() && copy.is_confirmed;
  return openers;
}

void Oracle::ObserveDeferredDelivery(size_t packet, const SwitchNode& node, PortId port, Openers openers) {
  const SentPacket& sent = context_.vms.record().sent[packet];
  safety_.CheckPolicy(packet, ledger_.GetConnection(sent.flow, sent.side, sent.port, port), node, openers);
}

void Oracle::RecordActivity(End& end, size_t host, const SentPacket& sent) const {
  if (!end.HasTableEntry(host)) return;
  end.copies[host]->active_at = context_.world.now();
  end.copies[host]->is_replied |= end.datagram_opener == GetOpener(1 - sent.side);
}

}  // namespace epochwall::simulator
