#include "switch/pipeline/external_outbound.h"

#include "switch/packet/hop_limit.h"
#include "switch/packet/translation.h"
#include "switch/pipeline/arrival_time.h"
#include "switch/pipeline/outbound_plan.h"
#include "switch/pipeline/outside_opens.h"
#include "switch/pipeline/send_time.h"

namespace epochwall::datapath {

using conntrack::HandshakeStep;
using conntrack::Sender;

PacketDisposition PollFormerTranslations(const Context& context, LocalPort& port, const HashedKey& key, PublicEnd end) {
  for (const Slot slot : context.table.FindAll(*port.partition, key)) {
    const Entry& entry = context.table.GetEntry(slot);
    if (!entry.IsExternal() || PublicEnd::FromEntry(entry) == end) continue;
    if (entry.GetType() != EntryType::kTombstone) return {DropReason::kTupleInUse};
    if (!port.replicas->PollDeletion(slot)) return kHolderWait;
  }
  return kForward;
}

PacketDisposition PollExternalReplication(Core& core, LocalPort& port, const HashedKey& key, FlowSlots& flow,
                                          const IpPacket& ip) {
  const Slot slot = flow[EntryType::kConnection];
  const Entry& entry = core.context.table.GetEntry(slot);
  PacketDisposition result = kForward;
  if (!entry.HasAny(Entry::kPinned) && !ip.is_icmp_error)
    result = core.pins.PinRemotePort(port, key, flow, entry.remote_port, port.GetAppliedEpoch(core.context), ip);
  if (!result.is_forward) return result;
  result = core.pins.PollReplication(port, key, entry.remote_port);
  if (!port.replicas->PollReplication(slot)) return kHolderWait;
  if (result.is_forward) core.pins.UpdateResolvedFlag(port, key, slot);
  return result;
}

void SendToGateway(const Context& context, const LocalPort& port, const Entry& entry, Epoch stamp, Endpoint gateway,
                   const IpPacket& ip, uint32_t flow_hash, uint16_t gso_size, bool is_delayed) {
  PacketHeader header{.stamp = stamp,
                      .source_port = port.id,
                      .destination_port = entry.remote_port,
                      .source_binding = port.binding,
                      .tenant = port.tenant->id,
                      .sender = context.address,
                      .flow_hash = packet::ComputeFlowHash(ip.tuple),
                      .send_time = EncodeSendTime(context.now),
                      .flags = static_cast<uint16_t>(PacketHeader::kExternal |
                                                     (entry.IsInitiator() ? kSourceOpened : kDestinationOpened))};
  if (is_delayed) header.flags |= PacketHeader::kDelayed;
  CopyFlowToHeader(ip, header);
  context.worker->QueueTunnelPacket(port.tenant->id, gateway, header, ip.bytes, flow_hash, gso_size);
}

bool ExternalOutbound::TrySendEstablished(const OutboundPacket& packet) {
  const IpPacket& ip = packet.ip;
  const Slot slot = core_.tracker.FindCurrent(*packet.port, packet.key);
  if (slot == kNoSlot || MayConcernSynEntry(ip) || packet::GetHopLimit(ip.bytes.data()) <= 1) return false;
  const Entry& entry = table_.GetEntry(slot);
  // Each segment of such a burst needs an ID from the block's range.
  if (packet.frame.gso_size != 0 && entry.GetPublicL4Port() != 0 && !packet::IsAtomicDatagram(ip.bytes)) return false;
  if (!entry.IsExternal() || !entry.IsAllowed() || !entry.HasAll(Entry::kResolved | Entry::kReplicated) ||
      IsUnacknowledgedHandshake(entry) || !SendPacket(packet, entry).is_forward)
    return false;
  core_.tracker.RecordPacket(*packet.port, slot, Sender::kLocal, ip);
  core_.flow_logger.CountPacket(*packet.port, slot, Sender::kLocal, ip, packet.frame.gso_size);
  return true;
}

PacketDisposition ExternalOutbound::ExecutePlan(const OutboundPacket& packet, const conntrack::SlotList& slots,
                                                ExternalPlan& plan) {
  LocalPort& port = *packet.port;
  const PacketDisposition result =
      plan.is_open ? OpenConnection(packet, slots, plan) : TrackPacket(packet, slots, plan);
  if (!result.is_forward) return result;
  const PacketDisposition sent = SendPacket(packet, table_.GetEntry(plan.slot));
  if (!sent.is_forward) return sent;
  core_.flow_logger.CountPacket(port, plan.slot, Sender::kLocal, packet.ip);
  if (plan.step == HandshakeStep::kRefuse)
    core_.tracker.DeleteSynEntry(port, plan.flow, EntryType::kReceivedSyn, CloseReason::kRefused);
  return sent;
}

PacketDisposition ExternalOutbound::OpenConnection(const OutboundPacket& packet, const conntrack::SlotList& slots,
                                                   ExternalPlan& plan) {
  LocalPort& port = *packet.port;
  const IpPacket& ip = packet.ip;
  if (!plan.disposition.is_forward) {
    if (plan.disposition.timeout == Duration()) {
      port.tenant_shard->CountRefusedOpen(core_.context.now, port.id, ip, plan.verdict.verdict);
      core_.flow_logger.RecordRefusedOpen(port, plan.assignment, Sender::kLocal, ip, plan.disposition, plan.verdict);
    }
    return plan.disposition;
  }
  PacketDisposition result = core_.tracker.CheckAdmission(port);
  if (!result.is_forward) return result;
  PublicEnd end{plan.assignment};
  if (const Slot slot = FindExternalEntry(table_, slots); slot != kNoSlot) {
    end = PublicEnd::FromEntry(table_.GetEntry(slot));
  } else if (!port.replicas->PollRestoreForHandshake(packet.key.key)) {
    return kRestoreWait;
  } else if (FindAssignment(port, plan.assignment)->IsBlock()) {
    // The new translation is not chosen yet, so any former one counts.
    result = PollFormerTranslations(core_.context, port, packet.key, {});
    if (result.is_forward) result = AllocateSnatPort(core_, port, packet.key.key, end);
    plan.flow = table_.FindFlow(*port.partition, packet.key, end.assignment);
  } else {
    result = PollFormerTranslations(core_.context, port, packet.key, end);
  }
  if (!result.is_forward) return result;

  NewEntry entry{.remote_port = end.assignment,
                 .flags = Entry::kInitiator,
                 .verdict = plan.verdict,
                 .public_l4_port = end.l4_port};
  if (ip.IsSyn()) {
    const bool is_repeated = plan.flow[EntryType::kSentSyn] != kNoSlot;
    result = core_.tracker.RecordSyn(port, packet.key, plan.flow, entry, ip);
    if (!result.is_forward) return result;
    if (!is_repeated) port.tenant_shard->CountRuleHits(plan.verdict.verdict);
    // A later fragment creates no SYN entry, and is useless without the first one's.
    plan.slot = plan.flow[EntryType::kSentSyn];
    return plan.slot != kNoSlot ? kForward : PacketDisposition{DropReason::kNoConnection};
  }
  entry.flags |= Entry::kConfirmed;
  entry.flow_id = EncodeOpenTime(core_.context.now);
  // An older packet cannot know the SNAT port.
  if (end.l4_port == 0) result = core_.reply_order.PollExternalOpen(packet, end.assignment);
  if (result.is_forward) result = core_.tracker.CreateConnection(port, packet.key, plan.flow, entry);
  if (!result.is_forward) return result;
  port.tenant_shard->CountRuleHits(plan.verdict.verdict);
  plan.slot = plan.flow[EntryType::kConnection];
  return PollExternalReplication(core_, port, packet.key, plan.flow, ip);
}

PacketDisposition ExternalOutbound::TrackPacket(const OutboundPacket& packet, const conntrack::SlotList& slots,
                                                ExternalPlan& plan) {
  LocalPort& port = *packet.port;
  const IpPacket& ip = packet.ip;
  const Slot& connection = plan.flow[EntryType::kConnection];
  if (ip.IsSynAck()) core_.tracker.DiscardSentSyns(port, slots, plan.flow);
  if (plan.step == HandshakeStep::kComplete && plan.disposition.is_forward) {
    if (connection != kNoSlot) table_.GetEntry(connection).flags &= ~Entry::kReplicated;
    const PacketDisposition result = core_.pins.CompleteHandshake(port, packet.key, plan.flow, Sender::kLocal, ip);
    if (!result.is_forward) return result;
    plan.slot = connection;
  }
  if (plan.slot == kNoSlot || plan.slot != connection) return plan.disposition;
  // A forged segment can provoke a challenge ACK, which acknowledges no data and must not establish the connection.
  if (const Entry& entry = table_.GetEntry(connection);
      !IsUnacknowledgedHandshake(entry) || !conntrack::IsEmptyAck(ip) ||
      conntrack::IsAfter(ip.tcp_acknowledgement, entry.tcp.remote_sequence))
    core_.tracker.RecordPacket(port, connection, Sender::kLocal, ip);
  return plan.disposition.is_forward ? PollExternalReplication(core_, port, packet.key, plan.flow, ip)
                                     : plan.disposition;
}

PacketDisposition ExternalOutbound::SendPacket(const OutboundPacket& packet, const Entry& entry) {
  LocalPort& port = *packet.port;
  const policy::Assignment* const assignment = FindAssignment(port, entry.remote_port);
  if (assignment == nullptr) return HoldUntilFirstLease(core_, {DropReason::kNoAssignment});
  const Endpoint gateway = core_.gateways.SelectGateway(packet.key.key);
  if (gateway == Endpoint{}) return HoldUntilFirstLease(core_, {DropReason::kNoGateway});
  if (core_.gateways.AwaitsAnswers(core_.context.now)) [[unlikely]]
    return {.reason = DropReason::kNoGateway, .timeout = kMaxWait, .retry_interval = 1ms};

  IpPacket ip = packet.ip;
  const std::span<uint8_t> frame = packet.frame.bytes;
  const std::span<uint8_t> bytes = frame.empty() ? core_.context.worker->CopyBytes(ip.bytes)
                                                 : frame.subspan(ip.bytes.data() - frame.data(), ip.bytes.size());
  ip.bytes = bytes;
  packet::SetHopLimit(bytes.data(), packet::GetHopLimit(bytes.data()) - 1);
  if (assignment->IsTranslated()) {
    packet::Translation translation{packet::Translation::End::kSource, assignment->public_address};
    ip.tuple.source = translation.address;
    if (assignment->IsBlock()) translation.l4_port = ip.tuple.ports.src_port = entry.GetPublicL4Port();
    if (assignment->IsBlock() && !packet::IsAtomicDatagram(bytes)) {
      const Instant now = core_.context.now;
      translation.ipv4_id = core_.port_states.GetIdTranslator(now, port, PortRowKind::kOutboundIpv4Id)
                                .TranslateOutboundId(now, *assignment, ip);
    }
    packet::TranslatePacket(translation, ip, bytes, packet.frame.gso_size != 0);
  }
  const bool is_delayed =
      !entry.IsTcp() && entry.IsInitiator() &&
      FindMinArrivalTime(core_, port.id, {port.tenant->id, port.udp_address}) + kMaxInputSkew < core_.context.now;
  SendToGateway(core_.context, port, entry, core_.tracker.GetEffectiveEpoch(port, entry), gateway, ip, packet.key.hash,
                packet.frame.gso_size, is_delayed);
  return kForward;
}

}  // namespace epochwall::datapath
