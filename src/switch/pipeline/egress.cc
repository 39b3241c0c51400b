#include "switch/pipeline/egress.h"

#include "switch/pipeline/ethernet_ports.h"
#include "switch/pipeline/icmp_queries.h"
#include "switch/pipeline/lookup_stage.h"
#include "switch/pipeline/metering.h"
#include "switch/pipeline/router_hop.h"
#include "switch/pipeline/send_time.h"

namespace epochwall::datapath {
namespace {

using conntrack::Sender;
using packet::FragmentKind;

bool IsIrregular(const LocalPort& port, const IpPacket& ip) {
  return ip.fragment != FragmentKind::kNone || ip.is_icmp_error || MayBeUnsolicitedReply(ip.tuple) ||
         packet::MayAnnounceAddresses(ip.tuple) ||
         (ip.bytes.size() > kMinNetworkMtu && ip.bytes.size() > port.policy->mtu);
}

bool SelectsOtherPort(const OutboundPacket& packet, const Entry& entry) {
  if (packet.ip.next_hop == MacAddress{} || entry.HasAny(Entry::kPinned)) return false;
  const PortId selected_port = SelectOwner(*packet.port, packet.ip);
  return selected_port != PortId{} && selected_port != entry.remote_port;
}

bool HasLocalPeer(const Core& core, const Entry& entry) {
  return core.locations.Resolve(entry.remote_port, {entry.GetRemoteBinding(), entry.GetPeer()}).peer ==
         core.context.address;
}

}  // namespace

[[gnu::flatten]] void Egress::ProcessBatch(std::span<const Datagram> frames, bool is_metered) {
  PacketBatch<OutboundPacket>& batch = core_.context.worker->outbound_batch;
  CheckSources(frames, batch);
  ParsePackets(batch, is_metered);
  LookUpConnections(core_, batch);
  for (const OutboundPacket& packet : batch) {
    if (packet.frame.gso_size != 0) {
      ForwardBurst(packet);
    } else if (!is_metered && !MeterPacket(core_, packet)) [[unlikely]] {
      continue;
    } else if (IsIrregular(*packet.port, packet.ip)) [[unlikely]] {
      slow_path_.ProcessIrregular(*packet.port, packet.ip);
    } else {
      ForwardPacket(packet);
    }
  }
}

void Egress::ProcessPacket(LocalPort& port, const IpPacket& ip) {
  ForwardPacket({ip, &port, table_.Hash(*port.partition, conntrack::Key::FromTuple(ip.tuple))});
}

void Egress::CheckSources(std::span<const Datagram> frames, PacketBatch<OutboundPacket>& batch) {
  batch.FillPackets(frames, [&](const Datagram& frame, OutboundPacket& packet) {
    if (frame.bytes.size() < packet::kVmLinkHeaderSize) [[unlikely]] {
      core_.drops.Record({DropReason::kMalformedPacket});
      return false;
    }
    const PortId id = ReadLeadingPort(frame.bytes);
    packet.port = core_.ports.Find(id);
    packet.frame = frame;
    const bool is_own_source = packet.port != nullptr && packet.port->udp_address == GetVmAddress(frame.source);
    return (is_own_source && core_.held.empty()) || slow_path_.AdmitFrame(id, packet.port, frame);
  });
}

void Egress::ParsePackets(PacketBatch<OutboundPacket>& batch, bool is_metered) {
  batch.FilterPackets([&](OutboundPacket& packet) {
    const packet::ByteSpan bytes = packet.frame.bytes.subspan(packet::kVmLinkHeaderSize);
    if (packet.frame.source == kEthernetSource)
      return ParseEthernetFrame(core_, *packet.port, bytes, is_metered, packet.ip);
    if (packet::ParseIpPacket(bytes, packet.ip)) [[likely]]
      return true;
    core_.drops.Record({DropReason::kMalformedPacket}, {packet.port, packet.port->id});
    return false;
  });
}

void Egress::ForwardPacket(const OutboundPacket& packet) {
  if (!core_.held.empty() && slow_path_.QueueBehindHeldPackets(packet)) [[unlikely]]
    return;
  const Slot slot = FindEstablishedEntry(packet, packet.ip.bytes.size());
  if (slot != kNoSlot) return ApplyAction(packet, slot);
  if (!slow_path_.TrySendEstablishedExternal(packet)) slow_path_.ProcessSlowPath(packet);
}

// A burst stays whole only on its way to the tunnel, and within its port's limits. Otherwise each segment is a packet
// of its own.
[[gnu::noinline]] void Egress::ForwardBurst(const OutboundPacket& burst) {
  LocalPort& port = *burst.port;
  const size_t max_size = size_t{burst.ip.payload_offset} + burst.frame.gso_size;
  const bool is_metered = TryMeterBurst(core_, burst);
  if (is_metered && max_size <= port.policy->mtu &&
      !core_.held.FindEarlierWait(port.id, HeldPacket::Stage::kOutbound, burst.key.hash)) [[likely]] {
    const Slot slot = FindEstablishedEntry(burst, max_size);
    if (slot != kNoSlot && !HasLocalPeer(core_, table_.GetEntry(slot))) [[likely]]
      return ApplyAction(burst, slot);
    if (slow_path_.TrySendEstablishedExternal(burst)) return;
  }
  for (const Datagram& frame : core_.context.worker->SplitBurst(burst.frame)) {
    OutboundPacket segment{.port = &port, .key = burst.key, .frame = frame};
    packet::ParseIpPacket(frame.bytes.subspan(GetFrameHeaderSize(frame.source)), segment.ip);
    segment.ip.next_hop = burst.ip.next_hop;
    if (!is_metered && !MeterPacket(core_, segment)) continue;
    IsIrregular(port, segment.ip) ? slow_path_.ProcessIrregular(port, segment.ip) : ForwardPacket(segment);
  }
}

Slot Egress::FindEstablishedEntry(const OutboundPacket& packet, size_t max_size) {
  const Slot slot = core_.tracker.FindCurrent(*packet.port, packet.key);
  if (slot == kNoSlot || MayConcernSynEntry(packet.ip) || packet.ip.is_icmp_error) return kNoSlot;
  const Entry& entry = table_.GetEntry(slot);
  if (!entry.IsAllowed() || !entry.HasAny(Entry::kResolved) || entry.peer_address == 0 ||
      SelectsOtherPort(packet, entry)) [[unlikely]]
    return kNoSlot;
  return !entry.HasAction(Entry::kRouted) || PassesRouter(core_.context, entry, packet.ip, max_size) ? slot : kNoSlot;
}

// The entry caches the destination and its host under its verdict's epoch, so the policy is not read.
void Egress::ApplyAction(const OutboundPacket& packet, Slot slot) {
  core_.tracker.RecordPacket(*packet.port, slot, Sender::kLocal, packet.ip);
  core_.flow_logger.CountPacket(*packet.port, slot, Sender::kLocal, packet.ip, packet.frame.gso_size);
  const Entry& entry = table_.GetEntry(slot);
  PacketHeader header{.stamp = core_.tracker.GetEffectiveEpoch(*packet.port, entry),
                      .destination_port = entry.remote_port,
                      .destination_binding = entry.GetRemoteBinding(),
                      .entry_id = entry.GetFlowId(),
                      .flags = static_cast<uint16_t>(DescribeEntry(entry) | GetEgressOrientation(entry) |
                                                     (entry.HasAction(Entry::kRouted) ? PacketHeader::kRouted : 0))};
  SendPacket(packet, header, entry.GetPeer());
}

void Egress::SendPacket(const OutboundPacket& packet, PacketHeader& header, Endpoint peer) {
  Context& context = core_.context;
  const LocalPort& port = *packet.port;
  peer = core_.locations.Resolve(header.destination_port, {header.destination_binding, peer}).peer;
  header.source_port = port.id;
  header.source_binding = port.binding;
  header.tenant = port.tenant->id;
  header.network = port.network;
  header.sender = context.address;
  CopyFlowToHeader(packet.ip, header);
  if (!header.Has(PacketHeader::kHasEntry) && !packet.key.key.IsTcp()) [[unlikely]] {
    core_.reply_order.RecordUnverifiedDatagram(port, packet.key);
    header.entry_id = core_.reply_verifier.GetTableStamp(port);
  }
  if (core_.locations.HasUnsavedLocation(header.destination_port, header.destination_binding))
    header.flags |= PacketHeader::kUnsavedLocation;
  if (peer == context.address && context.IsInShard(header.destination_port))
    return ingress_.ProcessPacket(header, packet.ip);
  const packet::ByteSpan bytes =
      packet.frame.bytes.empty() ? context.worker->CopyBytes(packet.ip.bytes) : packet.ip.bytes;
  if (peer == context.address) return context.worker->QueueLocalPacket(header, bytes);
  // A device has several queues, and a `udp_address` one.
  header.flow_hash =
      port.udp_address == Endpoint{} ? packet::ComputeFlowHash(packet.ip.tuple) : packet::ComputeFlowHash(port.id);
  header.send_time = EncodeSendTime(context.now);
  context.worker->QueueTunnelPacket(port.tenant->id, peer, header, bytes, packet.key.hash, packet.frame.gso_size);
}

}  // namespace epochwall::datapath
