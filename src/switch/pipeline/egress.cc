#include "switch/pipeline/egress.h"

#include "switch/pipeline/ethernet_ports.h"
#include "switch/pipeline/icmp_queries.h"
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

bool SelectsOtherPort(const IpPacket& ip, const Entry& entry) {
  return ip.selected_port != PortId{} && ip.selected_port != entry.remote_port && !entry.HasAny(Entry::kPinned);
}

}  // namespace

[[gnu::flatten]] void Egress::ProcessBatch(std::span<const Datagram> frames) {
  const std::span batch(core_.context.worker->outbound_batch);
  size_t packet_count = 0;
  for (const Datagram& frame : frames) {
    OutboundPacket& packet = batch[packet_count];
    if (!Parse(frame, packet)) continue;
    table_.PrefetchIndex(*packet.port->partition, packet.ip.tuple, packet.key);
    ++packet_count;
  }
  const std::span packets = batch.first(packet_count);
  ProcessWithPrefetch(core_, packets, [&](const OutboundPacket& packet) {
    if (IsIrregular(*packet.port, packet.ip)) [[unlikely]]
      return slow_path_.ProcessIrregular(*packet.port, packet.ip);
    Process(packet);
  });
}

bool Egress::Parse(const Datagram& frame, OutboundPacket& packet) {
  if (frame.bytes.size() < packet::kVmLinkHeaderSize) [[unlikely]] {
    core_.drops.Record({DropReason::kMalformedPacket});
    return false;
  }
  const PortId id{packet::Load<uint64_t>(frame.bytes.data())};
  packet.port = core_.ports.Find(id);
  const bool is_own_source = packet.port != nullptr && packet.port->udp_address == GetVmAddress(frame.source);
  if ((!is_own_source || !core_.held.empty()) && !slow_path_.AdmitFrame(id, packet.port, frame)) [[unlikely]]
    return false;
  if (frame.source == kEthernetSource)
    return ParseEthernetFrame(core_, *packet.port, frame.bytes.subspan(packet::kVmLinkHeaderSize), packet.ip);
  if (packet::ParseIpPacket(frame.bytes.subspan(packet::kVmLinkHeaderSize), packet.ip)) [[likely]]
    return true;
  core_.drops.Record({DropReason::kMalformedPacket}, {packet.port, id});
  return false;
}

void Egress::ProcessPacket(LocalPort& port, const IpPacket& ip) {
  Process({ip, &port, table_.Hash(*port.partition, conntrack::Key::FromTuple(ip.tuple))});
}

void Egress::Process(const OutboundPacket& packet) {
  LocalPort& port = *packet.port;
  if (!core_.held.empty() && slow_path_.QueueBehindHeldPackets(packet)) [[unlikely]]
    return;
  const Slot slot = core_.tracker.FindCurrent(port, packet.key);
  if (slot == kNoSlot) return slow_path_.ProcessSlowPath(packet);
  const Entry& entry = table_.GetEntry(slot);
  if (!entry.IsAllowed() || !entry.HasAny(Entry::kResolved) || entry.peer_address == 0 || MayConcernNote(packet.ip) ||
      packet.ip.is_icmp_error || SelectsOtherPort(packet.ip, entry)) [[unlikely]] {
    return slow_path_.ProcessSlowPath(packet);
  }
  const bool is_routed = entry.HasAction(Entry::kRouted);
  if (is_routed && !PassesRouter(core_.context, entry, packet.ip, packet.ip.bytes.size())) [[unlikely]]
    return slow_path_.ProcessSlowPath(packet);
  core_.tracker.RecordPacket(port, slot, Sender::kLocal, packet.ip);
  PacketHeader header{.stamp = core_.tracker.GetEffectiveEpoch(entry),
                      .destination_port = entry.remote_port,
                      .destination_binding = entry.GetRemoteBinding(),
                      .entry_id = entry.GetFlowId(),
                      .flags = static_cast<uint16_t>(DescribeEntry(entry) | GetEgressOrientation(entry) |
                                                     (is_routed ? PacketHeader::kRouted : 0))};
  Send(packet, header, entry.GetPeer());
}

void Egress::Send(const OutboundPacket& packet, PacketHeader& header, Endpoint peer) {
  Context& context = core_.context;
  const LocalPort& port = *packet.port;
  peer = core_.routes.Resolve(header.destination_port, {header.destination_binding, peer}).peer;
  header.source_port = port.id;
  header.source_binding = port.binding;
  header.tenant = port.tenant->id;
  header.network = port.network;
  header.sender = context.address;
  CopyFlowToHeader(packet.ip, header);
  if (core_.routes.HasUnsavedRoute(header.destination_port, header.destination_binding))
    header.flags |= PacketHeader::kUnsavedRoute;
  if (peer == context.address) {
    if (context.IsInShard(header.destination_port)) return ingress_.ProcessPacket(header, packet.ip);
    return context.worker->QueueLocalPacket(header, packet.ip.bytes);
  }
  header.flow_hash = packet::ComputeFlowHash(packet.ip.tuple);
  header.send_time = EncodeSendTime(context.now);
  context.worker->SendPacket(port.tenant->id, peer, header, packet.ip.bytes, packet.key.hash);
}

}  // namespace epochwall::datapath
