#include "switch/pipeline/ingress.h"

#include "switch/ethernet/responder.h"
#include "switch/ethernet/vrrp.h"
#include "switch/packet/hop_limit.h"
#include "switch/pipeline/ethernet_ports.h"
#include "switch/pipeline/icmp_queries.h"
#include "switch/pipeline/lookup_stage.h"
#include "switch/pipeline/metering.h"

namespace epochwall::datapath {
namespace {

using Kind = packet::TunnelDatagram::Kind;

[[gnu::noinline]] void RecordSender(Core& core, const InboundPacket& packet) {
  std::unique_ptr<SenderOrder>& order = packet.port->sender_order;
  if (!order) order = std::make_unique<SenderOrder>(core.context.now, core.port_states.GetStorage(*packet.port));
  order->RecordDelivery(core.context.now, packet.header, packet.ip, packet.port->partition->usage.entry_count);
}

bool IsForLaterBinding(const PacketHeader& header, const LocalPort& port, Epoch applied_epoch) {
  return header.destination_binding > applied_epoch && header.destination_binding > port.binding_confirmed_epoch;
}

}  // namespace

[[gnu::flatten]] void Ingress::ProcessBatch(std::span<const packet::TunnelDatagram* const> datagrams) {
  PacketBatch<InboundPacket>& batch = core_.context.worker->inbound_batch;
  ParsePackets(datagrams, batch);
  batch.FilterPackets([&](InboundPacket& packet) { return CheckDestination(packet); });
  LookUpConnections(core_, batch);
  for (const InboundPacket& packet : batch) ReceivePacket(packet);
}

void Ingress::ProcessPacket(const PacketHeader& header, const IpPacket& ip) {
  InboundPacket packet{header, ip};
  if (!CheckDestination(packet)) return;
  table_.PrefetchIndex(*packet.port->partition, GetLocalTuple(packet), packet.key);
  ReceivePacket(packet);
}

void Ingress::ParsePackets(std::span<const packet::TunnelDatagram* const> datagrams,
                           PacketBatch<InboundPacket>& batch) {
  batch.FillPackets(datagrams, [&](const packet::TunnelDatagram* datagram, InboundPacket& packet) {
    const bool is_authentic = datagram->kind == Kind::kPacket || datagram->kind == Kind::kUnmarkable;
    if (!is_authentic || !ParseWithHeader(datagram->payload, datagram->header, packet.ip)) [[unlikely]] {
      core_.drops.Record({GetTunnelDropReason(datagram->kind)});
      return false;
    }
    packet.header = datagram->header;
    packet.public_l4_port = 0;
    if (datagram->kind == Kind::kPacket) [[likely]]
      return true;
    packet.port = core_.ports.Find(packet.header.destination_port);
    const bool is_foreign =
        packet.port != nullptr && !packet.header.MatchesTenant(packet.port->tenant->id, packet.port->network);
    slow_path_.HoldOrDropPacket(packet, {is_foreign ? DropReason::kNetworkMismatch : DropReason::kCongestionMark});
    return false;
  });
}

// Sets the port. Returns false, after disposing of the packet, unless it is for a port's current binding on this host
// and from that port's tenant.
bool Ingress::CheckDestination(InboundPacket& packet) {
  const PacketHeader& header = packet.header;
  const LocalPort* port = packet.port = core_.ports.Find(header.destination_port);
  if (port == nullptr || IsForLaterBinding(header, *port, core_.context.GetAppliedEpoch()) ||
      core_.locations.Resolve(port->id, {port->binding}).binding != port->binding) [[unlikely]] {
    slow_path_.ProcessForOtherBinding(packet);
    return false;
  }
  if (header.MatchesTenant(port->tenant->id, port->network)) [[likely]]
    return !header.Has(PacketHeader::kExternal) || slow_path_.TranslateExternalTuple(packet);
  slow_path_.HoldOrDropPacket(packet, {DropReason::kNetworkMismatch});
  return false;
}

void Ingress::ReceivePacket(const InboundPacket& packet) {
  const Slot slot = FindEstablishedEntry(packet);
  if (slot == kNoSlot) return slow_path_.ProcessSlowPath(packet);
  const Entry& entry = table_.GetEntry(slot);
  const lease::LeaseSet& leases = core_.context.leases;
  const Epoch epoch = core_.tracker.GetEffectiveEpoch(*packet.port, entry);
  lease::Lease lease{epoch, leases.GetDeliveryExpiry(epoch)};
  if (lease.expiry <= core_.context.now) [[unlikely]]  // The delivery gate.
    return slow_path_.ProcessSlowPath(packet);
  // A newer stamp allows this packet too. On a cut-off host, the lease for `epoch` may expire before the frame is sent.
  if (const Epoch stamp = packet.header.stamp; stamp > epoch) lease = {stamp, leases.GetDeliveryExpiry(stamp)};
  core_.tracker.RecordReceivedPacket(*packet.port, slot, packet.ip, packet.header.stamp);
  DeliverPacket(packet, GetIngressOrientation(entry), /*has_entry=*/true, lease, slot);
}

Slot Ingress::FindEstablishedEntry(const InboundPacket& packet) {
  const Slot slot = core_.tracker.FindCurrent(*packet.port, packet.key);
  if (slot == kNoSlot || MayConcernSynEntry(packet.ip) || MayHaveUnsolicitedPorts(packet.ip)) return kNoSlot;
  const PacketHeader& header = packet.header;
  const Entry& entry = table_.GetEntry(slot);
  const unsigned required_flags =
      Entry::kConfirmed | Entry::kResolved | (header.sender == core_.context.address ? Entry::kReplicated : 0);
  const unsigned expected_flags =
      PacketHeader::kHasEntry | PacketHeader::kConfirmed |
      (entry.IsInitiator() ? kDestinationOpened : PacketHeader::kFromInitiator | kSourceOpened);
  if (!entry.HasAll(required_flags) || !entry.IsAllowed() || entry.remote_port != header.source_port ||
      (header.flags & (PacketHeader::kConnectionFlags | PacketHeader::kRedirected)) != expected_flags) [[unlikely]]
    return kNoSlot;
  // One end knows of a migration of the source port that the other does not.
  if (entry.GetRemoteBinding() > header.stamp ||
      header.source_binding > core_.tracker.GetEffectiveEpoch(*packet.port, entry)) [[unlikely]]
    return kNoSlot;
  return core_.held.empty() || !core_.held.HasInboundFlow(packet.port->id, HashFlow(packet)) ? slot : kNoSlot;
}

// Every packet that reaches a VM from another VM passes here, under the lease that opened the delivery gate.
void Ingress::DeliverPacket(const InboundPacket& packet, Orientations orientations, bool has_entry, lease::Lease lease,
                            Slot slot) {
  const LocalPort& port = *packet.port;
  if (port.udp_address == Endpoint{} && port.has_ethernet_device && ethernet::IsLinkConfiguration(packet.ip))
      [[unlikely]]
    return core_.drops.Record({DropReason::kForgedFrame},
                              {&port, packet.header.source_port, port.id, &packet.ip.tuple});
  if (!MeterPacket(core_, packet)) return;
  core_.flow_logger.CountPacket(port, slot, conntrack::Sender::kRemote, packet.ip);
  if (port.redirect_order && !MayHaveUnsavedLocation(packet.header, port.binding)) [[unlikely]]
    port.redirect_order->RecordDelivery(packet.header, packet.ip, port.partition->usage.entry_count);
  const Context& context = core_.context;
  if (packet.header.source_binding > context.leases.GetFloor(context.now).epoch) [[unlikely]]
    RecordSender(core_, packet);
  const DeliveryRecord record{.port = port.id,
                              .binding = port.binding,
                              .remote_port = packet.header.source_port,
                              .key = packet.key.key,
                              .orientations = orientations,
                              .has_entry = has_entry,
                              .epoch = lease.epoch,
                              .time = core_.context.now,
                              .deletion_sequence = core_.deletions.sequence(),
                              .hairpin = GetHairpinSource(packet)};
  const bool is_routed = packet.header.Has(PacketHeader::kRouted);
  packet::ByteSpan bytes = packet.ip.bytes;
  if (packet.ip.tuple.protocol == packet::kVrrpProtocol && !is_routed && !packet.header.Has(PacketHeader::kExternal))
      [[unlikely]]
    bytes = ethernet::DecapsulateVrrp(packet.ip).value_or(packet.ip).bytes;
  uint8_t* const written = WriteFrame(*packet.port, bytes, packet.key.hash, lease, &record);
  if (is_routed) packet::SetHopLimit(written, packet::GetHopLimit(bytes.data()) - 1);
}

uint8_t* Ingress::WriteFrame(const LocalPort& port, packet::ByteSpan ip_packet, uint32_t flow_hash, lease::Lease lease,
                             const DeliveryRecord* record) {
  const size_t size = packet::kVmLinkHeaderSize + ip_packet.size();
  const bool is_ethernet = port.udp_address == Endpoint{} && port.has_ethernet_device;
  const size_t frame_size = size + (is_ethernet ? packet::kEthernetHeaderSize : 0);
  Output& output = core_.context.worker->output;
  uint8_t* const frame =
      record != nullptr
          ? output.ReserveDelivery(port.tenant->id, port.udp_address, frame_size, flow_hash, lease, *record)
          : output.ReserveVm(port.tenant->id, port.udp_address, frame_size, flow_hash, lease);
  packet::Writer writer(frame);
  writer.Write<uint64_t>(ToNumber(port.id) | (is_ethernet ? kEthernetFrameFlag : 0));
  if (is_ethernet) {
    const PortId sender = record != nullptr ? record->remote_port : PortId{};
    writer.WriteBytes(MakeEthernetHeader(core_, port, ip_packet, sender).bytes());
  }
  writer.WriteBytes(ip_packet);
  return frame + frame_size - ip_packet.size();
}

}  // namespace epochwall::datapath
