#include "switch/pipeline/external_plan.h"

#include "switch/conntrack/pins.h"
#include "switch/packet/translation.h"
#include "switch/pipeline/address_owners.h"
#include "switch/pipeline/ethernet_ports.h"
#include "switch/pipeline/outbound_plan.h"
#include "switch/pipeline/pin_routing.h"
#include "switch/pipeline/router_hop.h"

namespace epochwall::datapath {
namespace {

using conntrack::HandshakeStep;

bool HasConnectionOrNote(const FlowSlots& flow) {
  return flow[EntryType::kConnection] != kNoSlot || flow[EntryType::kSentSyn] != kNoSlot ||
         flow[EntryType::kReceivedSyn] != kNoSlot;
}

// A SYN entry admits what refuses a SYN, and the challenge ACK and RST that clear a stale socket.
Slot FindAdmittingEntry(const Core& core, const OutboundPacket& packet, const conntrack::SlotList& slots,
                        const ExternalPlan& plan) {
  const IpPacket& ip = packet.ip;
  const Slot connection = plan.flow[EntryType::kConnection];
  const Slot received_syn = plan.flow[EntryType::kReceivedSyn];
  const Slot sent_syn = plan.flow[EntryType::kSentSyn];
  if (plan.step == HandshakeStep::kComplete || plan.step == HandshakeStep::kRefuse) return received_syn;
  if (ip.IsSynAck()) {
    const bool is_repeated = plan.step == HandshakeStep::kRepeatSynAck &&
                             MayRepeatSynAck(core.context, *packet.port, packet.key, slots, plan.assignment, ip);
    return is_repeated ? connection : kNoSlot;
  }
  if (connection != kNoSlot) return connection;
  const auto get_note = [&](Slot slot) { return core.context.table.GetEntry(slot).syn; };
  if (received_syn != kNoSlot &&
      (ip.is_icmp_error ? conntrack::AnswersSyn(get_note(received_syn), ip) : conntrack::IsEmptyAck(ip)))
    return received_syn;
  const bool answers_challenge =
      sent_syn != kNoSlot && conntrack::IsEmptyReset(ip) && get_note(sent_syn).HasChallenge(ip.tcp_sequence);
  return answers_challenge ? sent_syn : kNoSlot;
}

PacketDisposition PlanOpen(const Core& core, const OutboundPacket& packet, VerdictUse use, ExternalPlan& plan) {
  const LocalPort& port = *packet.port;
  const packet::Tuple& tuple = packet.ip.tuple;
  plan.is_open = true;
  if (!port.policy->OwnsAddress(tuple.source)) return HoldUntilFirstLease(core, {DropReason::kSpoofedSource});
  plan.verdict = Classify(core.context, port, tuple, plan.assignment, /*is_initiator=*/true, use);
  if (!plan.verdict.IsAllowed()) return HoldUntilFirstLease(core, plan.verdict.GetDenial());
  // Replies go to the address's active owner, and only one port's table can show which of a block's ports are in use.
  const policy::Port* const owner = port.scope->FindPortByAddress(port.network, tuple.source);
  const bool can_use_block = packet::HasTranslatablePort(tuple) && owner != nullptr && owner->id == port.id &&
                             HasFixedIp(*port.policy, tuple.source);
  return can_use_block || !FindAssignment(port, plan.assignment)->IsBlock()
             ? kForward
             : HoldUntilFirstLease(core, {DropReason::kNoAssignment});
}

}  // namespace

Slot FindExternalEntry(const conntrack::Table& table, const conntrack::SlotList& slots) {
  const auto* const found = std::ranges::find_if(slots, [&](Slot slot) {
    return table.GetEntry(slot).IsExternal() && table.GetEntry(slot).GetType() != EntryType::kTombstone;
  });
  return found != slots.end() ? *found : kNoSlot;
}

PortId SelectAssignment(const Context& context, const OutboundPacket& packet, const conntrack::SlotList& slots) {
  // An earlier entry of its flow stays, so that the peer cannot open the flow in reverse.
  if (!packet.ip.is_icmp_error && IsEchoToRouter(*packet.port, packet.ip.tuple)) return {};
  const conntrack::Table& table = context.table;
  const Slot external_slot = FindExternalEntry(table, slots);
  const PortId used_assignment = external_slot != kNoSlot ? table.GetEntry(external_slot).remote_port : PortId{};
  if (!slots.empty() && !packet.ip.IsSyn()) {
    if (!packet.key.key.IsTcp() && external_slot != kNoSlot && external_slot == FindPin(table, slots)) {
      const policy::ReceiverQuery query = MakeReceiverQuery(*packet.port, packet.ip.tuple);
      if (table.GetEntry(external_slot).IsInitiator() ? IsRoutedOutside(query) : IsOutsideAddress(query))
        return used_assignment;
    }
    const PortId remote_port = ResolveDestination(context, packet, slots);
    if (HasConnectionOrNote(table.SelectFlow(slots, remote_port)))
      return policy::IsAssignment(remote_port) ? remote_port : PortId{};
  }
  if (SelectOwner(*packet.port, packet.ip) != PortId{}) return {};
  const policy::Assignment* const assignment = FindOutboundAssignment(MakeReceiverQuery(*packet.port, packet.ip.tuple));
  if (assignment == nullptr) return {};
  return used_assignment != PortId{} ? used_assignment : PortId{assignment->number};
}

ExternalPlan PlanExternalPacket(const Core& core, const OutboundPacket& packet, const conntrack::SlotList& slots,
                                PortId assignment, VerdictUse use) {
  const conntrack::Table& table = core.context.table;
  const LocalPort& port = *packet.port;
  const IpPacket& ip = packet.ip;
  ExternalPlan plan{.assignment = assignment, .flow = table.SelectFlow(slots, assignment)};
  plan.step = ClassifySentSegment(table, plan.flow, ip);
  if (!ip.IsSyn()) plan.slot = FindAdmittingEntry(core, packet, slots, plan);
  if (plan.slot != kNoSlot) {
    plan.verdict = core.tracker.FindVerdict(port, packet.key, plan.flow, assignment,
                                            table.GetEntry(plan.slot).IsInitiator(), /*needs_rules=*/false, use);
    if (!plan.verdict.IsAllowed()) plan.disposition = HoldUntilFirstLease(core, {DropReason::kConnectionBlocked});
  } else if (!ip.IsSyn() && use == VerdictUse::kPacket && !port.replicas->PollRestore(packet.key.key)) {
    plan.disposition = kRestoreWait;
  } else {
    plan.disposition = ip.IsSyn() || CanOpenFlow(ip) ? PlanOpen(core, packet, use, plan)
                                                     : PacketDisposition{DropReason::kNoConnection};
  }
  return plan;
}

}  // namespace epochwall::datapath
