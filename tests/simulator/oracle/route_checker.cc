#include "route_checker.h"

namespace epochwall::simulator {
namespace {

using enum PacketKind;

constexpr PortId kNoPin{};
// The shortest idle timeout of a pin without an entry.
constexpr Duration kMinPinLifetime = 29s;

bool AnswersSyn(PacketKind kind) { return kind == kSynAck || kind == kRefusal; }

}  // namespace

size_t RouteChecker::GetPeerAddress(const Tuple& tuple) const {
  return context_.vms.record().flows[tuple.flow].addresses[1 - tuple.side];
}

VmAddress RouteChecker::GetLocalEnd(const Tuple& tuple) const {
  return {context_.editor.ports().at(tuple.port), context_.vms.record().flows[tuple.flow].addresses[tuple.side]};
}

bool RouteChecker::MayHavePolicy(const Tuple& tuple, size_t host, RealTime since,
                                 absl::FunctionRef<bool(const TenantPolicy&)> predicate) const {
  const size_t tenant = context_.vms.record().flows[tuple.flow].tenant;
  return context_.editor.history().tenants[tenant].HasVersionSince(
      context_.fleet.GetSyncTime(context_.fleet.switches[host], since), context_.world.now(), predicate);
}

RouteChecker::Ports RouteChecker::ListActiveOwners(const Tuple& tuple, size_t host, RealTime since) const {
  Ports owners;
  const Flow& flow = context_.vms.record().flows[tuple.flow];
  const VmAddress local_end = GetLocalEnd(tuple);
  std::optional<VmId> last_owner;
  MayHavePolicy(tuple, host, since, [&](const TenantPolicy& policy) {
    const std::optional<size_t> slot = policy.FindSelectedSlot(local_end, GetPeerAddress(tuple), flow.next_hop_slot);
    if (!slot) {
      owners.insert(PortId{});
    } else if (const VmId owner{flow.tenant, *slot, policy.slots[*slot].port.generation}; owner != last_owner) {
      owners.insert(context_.editor.FindPort(last_owner.emplace(owner)));
    }
    return false;
  });
  return owners;
}

bool RouteChecker::MayBeUnreachable(const Tuple& tuple, PortId peer, size_t host, RealTime since) const {
  const VmAddress end{context_.editor.ports().at(peer), GetPeerAddress(tuple)};
  const VmAddress local_end = GetLocalEnd(tuple);
  return MayHavePolicy(tuple, host, since,
                       [&](const TenantPolicy& policy) { return !policy.CanReceiveFrom(local_end, end); });
}

bool RouteChecker::MustUnpin(const Tuple& tuple, PortId peer, const SentPacket& sent) const {
  const VmAddress end{context_.editor.ports().at(peer), GetPeerAddress(tuple)};
  return sent.segment.kind == kDatagram &&
         context_.fleet.GetSyncTime(context_.fleet.switches[sent.host], sent.time) > tuple.received_at &&
         !MayHavePolicy(tuple, sent.host, sent.time, [&](const TenantPolicy& policy) {
           return policy.CanReceiveFrom(GetLocalEnd(tuple), end) ||
                  !policy.FindActiveSlot(GetLocalEnd(tuple), end.address);
         });
}

bool RouteChecker::HasCurrentTable(const Tuple& tuple, size_t host, RealTime since) const {
  return context_.placements.GetPlacement(tuple.port).host == host &&
         replicas_.GetState(tuple.port).restored_at <= since;
}

RouteChecker::Ports RouteChecker::ListPins(const Tuple& tuple, RealTime since) {
  Ports pins;
  for (const auto& [pin, candidate] : tuple.pins) {
    if (candidate.in_table_until >= since) pins.insert(pin);
  }
  return pins;
}

// Within one host, a packet may wait at either end.
RealTime RouteChecker::GetHoldEnd(PortId port, const Input& input) const {
  const RealTime end = replicas_.GetHoldEnd(port, input.time);
  const PortId sender = context_.vms.record().sent[input.packet].port;
  return sender == port ? end : std::max(end, replicas_.GetHoldEnd(sender, input.time));
}

RouteChecker::Tuple& RouteChecker::GetTuple(size_t flow, Side side, PortId port) {
  Tuple& tuple = tuples_[{port, flow}];
  std::tie(tuple.flow, tuple.side, tuple.port) = std::tuple(flow, side, port);
  AddLostPin(tuple);
  for (Input& input : tuple.inputs) input.hold_end = GetHoldEnd(port, input);
  // The second pass adds what a packet may do after a later one.
  for (size_t pass = 0; pass < std::min<size_t>(2, tuple.inputs.size()); ++pass) {
    for (const Input& input : tuple.inputs) AddCandidates(tuple, input);
  }
  std::erase_if(tuple.inputs, [&](const Input& input) { return input.hold_end < context_.world.now(); });
  return tuple;
}

void RouteChecker::AddCandidate(Tuple& tuple, PortId pin, RealTime time) const {
  const auto [position, is_new] = tuple.pins.try_emplace(pin);
  Candidate& candidate = position->second;
  if (is_new || candidate.in_table_until != RealTime::max()) tuple.unreplicated_until = RealTime::max();
  candidate = {std::max(candidate.set_until, std::min(time, context_.world.now()))};
}

// A pin lasts as long as the entry that was replicated with it. Without one it may expire, or be lost in a restore.
void RouteChecker::AddLostPin(Tuple& tuple) const {
  const RealTime now = context_.world.now();
  const bool was_restored = replicas_.GetState(tuple.port).restored_at > tuple.pinned_at;
  if (!was_restored && now < tuple.used_at + kMinPinLifetime) return;
  const auto wipe_count = std::ranges::count_if(
      context_.fleet.switches, [&](const SwitchNode& node) { return node.wiped_at() >= tuple.pinned_at; });
  for (const PortId pin : ListPins(tuple, RealTime::max())) {
    if (pin == kNoPin) continue;
    const End& end = context_.ledger.GetConnection(tuple.flow, tuple.side, tuple.port, pin).ends[tuple.side];
    // A lagging holder may have the entry from before it was pinned.
    const bool may_be_older = was_restored && (end.retained_since > tuple.pinned_at || wipe_count > 1);
    if (!end.is_retained || may_be_older) AddCandidate(tuple, kNoPin, now);
  }
}

void RouteChecker::AddCandidates(Tuple& tuple, const Input& input) const {
  const SentPacket& sent = context_.vms.record().sent[input.packet];
  const Segment& segment = sent.segment;
  const bool is_outgoing = sent.side == tuple.side;
  const RealTime end_time = std::min(input.hold_end, context_.world.now());
  const Ports pins = ListPins(tuple, input.time);
  const auto add = [&](PortId pin) {
    AddCandidate(tuple, pin, end_time);
    if (segment.kind <= kSynAck) tuple.may_change_until = std::max(tuple.may_change_until, end_time);
  };
  tuple.may_be_closed |= segment.kind == kFin || segment.kind >= kChallengeReset;
  if (segment.kind == kDatagram && is_outgoing) {
    const auto is_removable = [&](PortId pin) {
      return pin != kNoPin && MayBeUnreachable(tuple, pin, input.host, input.time);
    };
    if (std::ranges::none_of(pins, is_removable)) return;
    add(kNoPin);
    tuple.may_have_been_unpinned = true;
    return;
  }
  if (segment.kind > kSynAck && (!pins.contains(kNoPin) || segment.kind >= kChallengeReset)) return;
  for (const PortId peer : is_outgoing ? ListDestinations(tuple, sent) : Ports{sent.port}) {
    if (peer == PortId{}) continue;
    if (segment.kind == kSyn) {
      tuple.syn_times[peer] = end_time;
      continue;
    }
    if (segment.kind == kSynAck) {
      tuple.handshakes.emplace(peer, segment.acknowledgement - 1);
      tuple.unreplicated_until = RealTime::max();
    }
    if (segment.kind == kDatagram && pins == Ports{kNoPin}) {
      // Only a datagram from the flow's opener pins an unpinned tuple.
      const Connection& connection = context_.ledger.GetConnection(tuple.flow, tuple.side, tuple.port, peer);
      const auto is_senders = [&](const auto& id) { return id.second.opener == sent.side; };
      if (std::ranges::none_of(connection.ids, is_senders)) continue;
    }
    add(peer);
  }
}

void RouteChecker::KeepCandidates(Tuple& tuple, const Ports& pins, RealTime since, bool is_replicated) const {
  const RealTime now = context_.world.now();
  bool is_settled = true;
  for (auto& [pin, candidate] : tuple.pins) {
    if (pins.contains(pin) || candidate.stored_until != RealTime::max()) continue;
    if (candidate.set_until > since) {
      is_settled = false;
      continue;
    }
    candidate.in_table_until = std::min(candidate.in_table_until, now);
    if (is_replicated) candidate.stored_until = tuple.pinned_at = now;
  }
  if (is_settled && is_replicated) tuple.unreplicated_until = std::min(tuple.unreplicated_until, now);
}

void RouteChecker::HandleRestore(PortId port) {
  for (auto item = tuples_.lower_bound({port, 0}); item != tuples_.end() && item->first.first == port; ++item) {
    Tuple& tuple = GetTuple(item->second.flow, item->second.side, port);
    for (auto& [pin, candidate] : tuple.pins) candidate.in_table_until = candidate.stored_until;
    if (tuple.pins.size() > 1) tuple.unreplicated_until = RealTime::max();
  }
}

void RouteChecker::HandleBinding(PortId port) {
  HandleRestore(port);
  // The new host may still hold packets of its own VMs, which can now reach the port without the tunnel.
  std::vector<Input> held_inputs;
  for (const auto& [key, tuple] : tuples_) {
    std::ranges::copy_if(tuple.inputs, std::back_inserter(held_inputs), [&, side = tuple.side](const Input& input) {
      return input.host == context_.placements.GetPlacement(port).host &&
             GetHoldEnd(port, input) >= context_.world.now() && context_.vms.record().sent[input.packet].side == side;
    });
  }
  for (const Input& input : held_inputs) AddIncomingInput(port, input);
}

void RouteChecker::AddIncomingInput(PortId port, const Input& input) {
  const SentPacket& sent = context_.vms.record().sent[input.packet];
  const Flow& flow = context_.vms.record().flows[sent.flow];
  const VmId& vm = context_.editor.ports().at(port);
  if (vm.tenant != flow.tenant || !MayOwnAddress(vm.slot, flow.addresses[1 - sent.side])) return;
  Tuple& tuple = GetTuple(sent.flow, 1 - sent.side, port);
  tuple.inputs.push_back(input);
  tuple.received_at = context_.world.now();
}

void RouteChecker::ObserveInput(size_t packet, const SwitchNode& node, bool is_from_vm) {
  const SentPacket& sent = context_.vms.record().sent[packet];
  const Input input{packet, node.index(), context_.world.now()};
  if (is_from_vm) GetTuple(sent.flow, sent.side, sent.port).inputs.push_back(input);
  for (const auto& [port, vm] : context_.editor.ports()) {
    if (context_.placements.WasBoundTo(port, node.index())) AddIncomingInput(port, input);
  }
}

RouteChecker::Ports RouteChecker::ListDestinations(const SentPacket& sent) {
  return ListDestinations(GetTuple(sent.flow, sent.side, sent.port), sent);
}

RouteChecker::Ports RouteChecker::ListDestinations(const Tuple& tuple, const SentPacket& sent) const {
  const Segment& segment = sent.segment;
  Ports destinations;
  bool uses_active_owner = segment.kind == kSyn;
  for (const PortId pin : ListPins(tuple, sent.time)) {
    uses_active_owner |=
        pin == kNoPin || (segment.kind == kDatagram && MayBeUnreachable(tuple, pin, sent.host, sent.time));
    if (pin != kNoPin && !MustUnpin(tuple, pin, sent) &&
        (segment.kind != kSyn || tuple.handshakes.contains({pin, segment.sequence}))) {
      destinations.insert(pin);
    }
  }
  if (uses_active_owner) destinations.merge(ListActiveOwners(tuple, sent.host, sent.time));
  if (destinations.contains(PortId{}) && segment.kind != kSyn) {  // An entry may have adopted a newer stamp.
    for (const Connection* const connection : context_.ledger.ListConnections(tuple.flow, tuple.side, tuple.port)) {
      if (connection->ends[tuple.side].past_openers != 0) destinations.insert(connection->ports[1 - tuple.side]);
    }
  }
  for (const auto& [peer, syn_time] : tuple.syn_times) {
    if (MayUseSynEntry(tuple, sent, peer)) destinations.insert(peer);
  }
  return destinations;
}

bool RouteChecker::MayUseSynEntry(const Tuple& tuple, const SentPacket& sent, PortId peer) const {
  const PacketKind kind = sent.segment.kind;
  if (AnswersSyn(kind) || kind >= kChallengeReset) return peer == sent.segment.peer;
  if (kind < kAck) return false;
  // No switch can tell a challenge ACK from another empty ACK, so either leaves only a pin without a live connection.
  return tuple.may_be_closed || std::ranges::any_of(ListPins(tuple, sent.time), [&](PortId pin) {
           return pin == kNoPin || MayBeUnreachable(tuple, pin, sent.host, sent.time);
         });
}

bool RouteChecker::HasHadSeveralPeers(const SentPacket& sent, Side side, PortId port) {
  return GetTuple(sent.flow, side, port).pins.size() > 2;
}

bool RouteChecker::MayExpectOtherSender(const SentPacket& sent, PortId receiver) {
  return std::ranges::any_of(ListPins(GetTuple(sent.flow, 1 - sent.side, receiver), sent.time),
                             [&](PortId pin) { return pin != kNoPin && pin != sent.port; });
}

bool RouteChecker::MayAwaitPin(const SentPacket& sent, Side side, PortId port) {
  const Tuple& tuple = GetTuple(sent.flow, side, port);
  // At a sole owner's address, only the replacement or the removal of another port's pin waits.
  if (GetPeerAddress(tuple) != kVirtualAddress && tuple.pins.size() <= 2 && !tuple.may_have_been_unpinned) return false;
  return tuple.unreplicated_until >= sent.time &&
         (sent.segment.kind == kDatagram || tuple.may_change_until >= sent.time);
}

void RouteChecker::CheckDelivery(size_t packet, const Connection& connection, const SwitchNode& node) {
  const SentPacket& sent = context_.vms.record().sent[packet];
  const PortId port = connection.ports[1 - sent.side];
  Tuple& sender = GetTuple(sent.flow, sent.side, sent.port);
  Tuple& receiver = GetTuple(sent.flow, 1 - sent.side, port);
  if (!ListDestinations(sender, sent).contains(port)) {
    context_.ledger.ReportViolation("route", connection, 1 - sent.side,
                                    fmt::format("packet {} was for another port", packet));
  }
  const Ports pins = ListPins(receiver, node.delivered_step().time);
  if ((sent.segment.kind == kData || sent.segment.kind == kFin) && !pins.contains(sent.port) &&
      !pins.contains(kNoPin) && HasCurrentTable(receiver, node.index(), node.delivered_step().time)) {
    context_.ledger.ReportViolation("route", connection, 1 - sent.side,
                                    fmt::format("packet {} entered a connection with another port", packet));
  }
  for (const auto& [tuple, host] : {std::pair(&sender, sent.host), std::pair(&receiver, node.index())}) {
    const auto input = std::ranges::find_if(
        tuple->inputs, [packet, host = host](const Input& each) { return each.packet == packet && each.host == host; });
    if (input != tuple->inputs.end()) tuple->inputs.erase(input);
  }
  if (HasCurrentTable(sender, sent.host, sent.time)) ObserveSent(sender, sent, connection);
  if (HasCurrentTable(receiver, node.index(), node.delivered_step().time))
    ObserveReceived(receiver, sent, connection, node);
}

void RouteChecker::ObserveSent(Tuple& tuple, const SentPacket& sent, const Connection& connection) const {
  const PortId peer = connection.ports[1 - sent.side];
  const PacketKind kind = sent.segment.kind;
  const RealTime since = sent.time - 1ns;
  if (kind == kDatagram) {
    // One that went to the active owner instead has removed the pin everywhere.
    KeepCandidates(tuple, {kNoPin, peer}, since, /*is_replicated=*/!ListPins(tuple, since).contains(peer));
  } else if (kind == kSynAck && !sent.segment.is_stray && connection.ends[sent.side].HasTableEntry(sent.host)) {
    KeepCandidates(tuple, {peer}, since, /*is_replicated=*/false);
    CheckReplication(tuple, connection, context_.fleet.switches[sent.host], since);
  } else if (kind == kData || kind == kFin) {
    KeepCandidates(tuple, {kNoPin, peer}, since, /*is_replicated=*/false);
  }
}

void RouteChecker::ObserveReceived(Tuple& tuple, const SentPacket& sent, const Connection& connection,
                                   const SwitchNode& node) const {
  const End& end = connection.ends[tuple.side];
  const PacketKind kind = sent.segment.kind;
  // Later packets of the same batch may have changed the pin again, and are still among the inputs.
  const RealTime since = node.delivered_step().time;
  if (kind == kSyn || kind > kFin) return;
  tuple.used_at = since;
  const bool has_entry = end.HadEntryAtDelivery(node);
  const bool pins_sender = kind != kDatagram || (has_entry && !end.copies[node.index()]->is_opener);
  KeepCandidates(tuple, {pins_sender ? sent.port : kNoPin, sent.port}, since, /*is_replicated=*/false);
  if (kind > kSynAck) return;
  KeepCandidates(tuple, {kNoPin, sent.port}, since, /*is_replicated=*/true);
  if (pins_sender && has_entry) CheckReplication(tuple, connection, node, since);
}

SwitchSet RouteChecker::FindPinHolders(const Tuple& tuple, PortId peer) const {
  const Flow& flow = context_.vms.record().flows[tuple.flow];
  const PortPlacement& placement = context_.placements.GetPlacement(tuple.port);
  SwitchSet holders;
  if (flow.protocol == Protocol::kTcp) return holders;  // Each handshake must wait again.
  for (const SwitchNode& node : context_.fleet.switches) {
    if (!node.is_running() || !placement.holders[node.index()]) continue;
    const conntrack::Table& table = node.GetDatapath().GetTable();
    const auto partition = table.partitions().find(tuple.port);
    if (partition == table.partitions().end() || !partition->second.IsAttached()) continue;
    const conntrack::PartitionHeader& header = *partition->second.header;
    if (std::max(header.binding, header.listing) < placement.non_tcp_listed_since[node.index()]) continue;
    table.Scan(partition->second, 0, SIZE_MAX, [&](conntrack::Slot slot) {
      const conntrack::Entry& entry = table.GetEntry(slot);
      if (entry.HasAny(conntrack::Entry::kPinned) && entry.remote_port == peer &&
          context_.vms.FindFlow(flow.tenant, table.GetKey(slot)) == std::pair(tuple.flow, tuple.side))
        holders.set(node.index());
      return true;
    });
  }
  return holders;
}

void RouteChecker::CheckReplication(Tuple& tuple, const Connection& connection, const SwitchNode& node,
                                    RealTime since) const {
  const End& end = connection.ends[tuple.side];
  const PortId peer = connection.ports[1 - tuple.side];
  // A port owns nothing until its first binding.
  const auto remove_never_bound_owners = [&](TenantPolicy policy) {
    for (const size_t slot : kVirtualSlots) {
      TenantPolicy::Port& port = policy.slots[slot].port;
      const PortId id = context_.editor.FindPort({connection.vms[0].vm.tenant, slot, port.generation});
      port.owns_virtual_address &=
          port.is_bound || context_.placements.WasBoundBefore(id, context_.fleet.GetSyncTime(node, since));
    }
    return policy;
  };
  const bool may_be_sole_owner = GetPeerAddress(tuple) != kVirtualAddress ||
                                 MayHavePolicy(tuple, node.index(), since, [&](const TenantPolicy& policy) {
                                   return !remove_never_bound_owners(policy).HasRivalOwners(GetLocalEnd(tuple));
                                 });
  KeepCandidates(tuple, {may_be_sole_owner ? kNoPin : peer, peer}, since, /*is_replicated=*/true);
  if (may_be_sole_owner || end.was_restored || end.ended_at >= since) return;
  const RealTime sync_time = std::max(context_.fleet.GetCommitSyncTime(node, end.retained_since), node.wiped_at());
  const size_t holder_count = context_.placements.GetMinHolderCount(tuple.port, sync_time);
  const auto is_quorum = [&](SwitchSet holders) {
    return holders.reset(node.index()).count() >= (holder_count <= 2 ? holder_count : holder_count - 1);
  };
  // A pin outlives its entry while the tuple has a connection with another owner.
  if (!is_quorum(end.confirmed_copy_history) && !is_quorum(end.confirmed_copy_history | FindPinHolders(tuple, peer))) {
    context_.ledger.ReportViolation("pin", connection, tuple.side, "a packet passed before its pin was replicated");
  }
}

}  // namespace epochwall::simulator
