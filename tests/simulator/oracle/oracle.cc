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
                    if (placements_.GetPlacement(port).binding != previous.binding) routes_.HandleBinding(port);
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
  for (const auto& [port, vm] : context_.editor.ports()) {
    if (placements_.GetPlacement(port).host == node.index()) routes_.HandleRestore(port);
  }
}

std::vector<Connection*> Oracle::ListDestinations(const SentPacket& sent) {
  std::vector<Connection*> connections;
  for (const PortId port : routes_.ListDestinations(sent)) {
    if (port == PortId{}) return {};
    connections.push_back(&ledger_.GetConnection(sent.flow, sent.side, sent.port, port));
  }
  return connections;
}

// Whether `node` has the table of the end that `sent` is for, and must know that its flow is denied.
bool Oracle::IsBlockedAtReceiver(const SentPacket& sent, const Connection& connection, const SwitchNode& node) const {
  const End& end = connection.ends[1 - sent.side];
  const RealTime now = context_.world.now();
  return end.HasTableEntry(node.index()) &&
         context_.placements.GetPlacement(connection.ports[1 - sent.side]).binding ==
             end.copies[node.index()]->binding &&
         end.retained_since < sent.time && context_.fleet.GetSyncTime(node, now) >= now - kDeadline &&
         (ledger_.GetPossiblyAllowed(connection, now) & end.datagram_opener) == 0;
}

void Oracle::ObserveSend(size_t packet) {
  const SentPacket& sent = context_.vms.record().sent[packet];
  retention_.ObserveSend(sent);
  if (sent.segment.kind == PacketKind::kSynAck && !sent.segment.is_stray) {
    ledger_.GetConnection(sent.flow, sent.side, sent.port, sent.segment.peer).ends[sent.side].syn_ack_sent_at =
        sent.time;
  }
  const Flow& flow = context_.vms.record().flows[sent.flow];
  const PortId peer =
      sent.segment.kind == PacketKind::kChallengeAck ? sent.segment.answered_syn.port : sent.segment.peer;
  liveness_.ObserveSend(packet, peer != PortId{}
                                    ? std::vector{&ledger_.GetConnection(sent.flow, sent.side, sent.port, peer)}
                                    : ListDestinations(sent));
  if (const Attachment* const owner = context_.editor.ResolveOwner(flow.tenant, flow.addresses[1 - sent.side])) {
    safety_.ObserveSend(sent,
                        ledger_.GetConnection(sent.flow, sent.side, sent.port, peer != PortId{} ? peer : owner->port));
  }
}

void Oracle::ObserveInput(size_t packet, const SwitchNode& node, bool is_from_vm) {
  const SentPacket& sent = context_.vms.record().sent[packet];
  liveness_.ObserveInput(packet);
  routes_.ObserveInput(packet, node, is_from_vm);
  if (sent.segment.kind == PacketKind::kSynAck && !sent.segment.is_stray) {
    Connection& connection = ledger_.GetConnection(sent.flow, sent.side, sent.port, sent.segment.peer);
    const Side opener = 1 - sent.side;
    connection.ends[opener].syn_ack_seen_at[opener] = context_.world.now();
    if (is_from_vm) {
      connection.ends[sent.side].syn_ack_seen_at[opener] = context_.world.now();
      connection.ends[sent.side].syn_ack_inputs.push_back(packet);
    }
    for (End& end : connection.ends) {
      if (end.HasTableEntry(node.index())) end.copies[node.index()]->syn_ack_openers |= GetOpener(opener);
    }
  }
  if (is_from_vm) safety_.ObserveInputFromVm(packet);
  if (sent.segment.kind != PacketKind::kDatagram) return;
  const std::vector<Connection*> destinations = ListDestinations(sent);
  if (destinations.size() != 1) return;
  Connection& connection = *destinations.front();
  if (is_from_vm) processed_datagram_ = {&connection, packet};
  if (!is_from_vm && IsBlockedAtReceiver(sent, connection, node)) refusing_end_ = &connection.ends[1 - sent.side];
}

Openers Oracle::ObserveDelivery(size_t packet, const SwitchNode& node, PortId port) {
  const SentPacket& sent = context_.vms.record().sent[packet];
  const Segment& segment = sent.segment;
  const Side receiver = 1 - sent.side;
  Connection& connection = ledger_.GetConnection(sent.flow, sent.side, sent.port, port);
  const Openers openers = safety_.CheckDelivery(packet, connection, node);
  routes_.CheckDelivery(packet, connection, node);
  retention_.CheckDelivery(sent, connection, node,
                           segment.kind == PacketKind::kSynAck && liveness_.MayLackSynEntry(sent, connection));
  if (segment.kind == PacketKind::kSynAck && !segment.is_stray && segment.openers != kBothOpeners &&
      segment.peer == port) {
    // A switch keeps its VM's packets in order, so this handshake is later than any SYN-ACK sent before its own packet.
    for (const Side side : kSides) {
      RealTime& passed_at = connection.ends[side].syn_ack_passed_at[receiver];
      passed_at = std::max(passed_at, (side == receiver ? segment.answered_syn.time : sent.time) - 1ns);
    }
  }
  End& end = connection.ends[receiver];
  if (segment.kind == PacketKind::kSyn || segment.kind == PacketKind::kRefusal || !end.HadEntryAtDelivery(node))
    return openers;
  RecordActivity(end, node.index(), sent);
  TrackedCopy& copy = *end.copies[node.index()];
  copy.has_delivered = true;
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
