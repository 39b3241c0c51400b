#include "switch/pipeline/pending_packets.h"

#include "switch/packet/previous_format.h"

namespace epochwall::datapath {
namespace {

packet::ByteSpan AsBytes(const std::string& text) {
  return {reinterpret_cast<const uint8_t*>(text.data()), text.size()};
}

void EncodeHeldPacket(const HeldPacket& held, packet::ByteSpan bytes, proto::PendingPackets::HeldPacket& encoded) {
  const PacketHeader& header = held.header;
  encoded.set_stage(static_cast<uint32_t>(held.stage));
  encoded.set_data(bytes.data(), bytes.size());
  encoded.set_stamp(header.stamp);
  encoded.set_source_port(ToNumber(header.source_port));
  encoded.set_destination_port(ToNumber(header.destination_port));
  encoded.set_source_binding(header.source_binding);
  encoded.set_destination_binding(header.destination_binding);
  encoded.set_network(ToNumber(header.network));
  encoded.set_sender_address(header.sender.address);
  encoded.set_sender_l4_port(header.sender.port);
  encoded.set_entry_id(header.entry_id);
  encoded.set_tenant(ToNumber(header.tenant));
  encoded.set_hairpin_epoch(header.hairpin_epoch);
  encoded.set_hairpin_source_port(ToNumber(header.hairpin_source_port));
  encoded.set_inferred_src_port(header.inferred_ports.src_port);
  encoded.set_inferred_dst_port(header.inferred_ports.dst_port);
  encoded.set_is_inferred_icmp_reply(header.inferred_ports.is_icmp_reply);
  encoded.set_inferred_protocol(header.inferred_protocol);
  encoded.set_flow_hash(header.flow_hash);
  encoded.set_flags(header.flags);
  encoded.set_arrival_time(held.arrival_time.time_since_epoch().count());
  encoded.set_next_hop(static_cast<uint64_t>(held.next_hop));
  encoded.set_min_arrival_time(held.min_arrival_time.time_since_epoch().count());
}

HeldPacket DecodeHeldPacket(const proto::PendingPackets::HeldPacket& encoded) {
  HeldPacket held{
      static_cast<HeldPacket::Stage>(encoded.stage()),
      {.stamp = encoded.stamp(),
       .source_port = PortId{encoded.source_port()},
       .destination_port = PortId{encoded.destination_port()},
       .source_binding = encoded.source_binding(),
       .destination_binding = encoded.destination_binding(),
       .hairpin_epoch = encoded.hairpin_epoch(),
       .hairpin_source_port = PortId{encoded.hairpin_source_port()},
       .tenant = TenantId{encoded.tenant()},
       .network = NetworkId{encoded.network()},
       .sender = {encoded.sender_address(), static_cast<uint16_t>(encoded.sender_l4_port())},
       .entry_id = encoded.entry_id(),
       .inferred_ports = {static_cast<uint16_t>(encoded.inferred_src_port()),
                          static_cast<uint16_t>(encoded.inferred_dst_port()), encoded.is_inferred_icmp_reply()},
       .inferred_protocol = static_cast<uint8_t>(encoded.inferred_protocol()),
       .flow_hash = static_cast<uint8_t>(encoded.flow_hash()),
       .flags = static_cast<uint16_t>(encoded.flags())}};
  held.arrival_time = encoded.has_arrival_time() ? Instant(Duration(encoded.arrival_time())) : Instant::max();
  held.next_hop = MacAddress{encoded.next_hop()};
  held.min_arrival_time = CoarseInstant(CoarseInstant::duration(encoded.min_arrival_time()));
  if (IpPacket ip; !encoded.has_flags() && held.stage != HeldPacket::Stage::kFrame &&
                   packet::ParseIpPacket(AsBytes(encoded.data()), ip))
    packet::DecodePreviousFields(ip, encoded.previous_flags(), encoded.previous_last_byte(), held.header);
  return held;
}

PortId GetLocalPort(const HeldPacket& held, packet::ByteSpan bytes) {
  if (held.stage == HeldPacket::Stage::kFrame) return PortId{packet::Reader(bytes).Read<uint64_t>()};
  return held.stage == HeldPacket::Stage::kInbound ? held.header.destination_port : held.header.source_port;
}

void ExportFragments(Instant now, const FragmentTracker& tracker, proto::PendingPackets::Fragments& fragments) {
  for (const auto& [first, received_size, total_size] : tracker.ListDatagrams(now)) {
    std::array<uint8_t, conntrack::Record::kMaxSize> key{};
    packet::Writer writer(key.data());
    conntrack::WriteKey(writer, conntrack::Key::FromTuple(first.tuple));
    proto::PendingPackets::FirstFragment& encoded = *fragments.add_first_fragments();
    encoded.set_key(key.data(), writer.GetWritten().size());
    encoded.set_fragment_id(first.fragment_id);
    encoded.set_header_end(first.fragment_offset);
    encoded.set_is_syn(first.IsSyn());
    encoded.set_received_size(received_size);
    encoded.set_total_size(total_size);
  }
  for (const packet::ByteSpan bytes : tracker.ListWaitingFragments()) {
    fragments.add_waiting_fragments(bytes.data(), bytes.size());
  }
}

void ImportFragments(Instant now, const proto::PendingPackets::Fragments& fragments, FragmentTracker& tracker) {
  for (const proto::PendingPackets::FirstFragment& encoded : fragments.first_fragments()) {
    packet::Reader key(AsBytes(encoded.key()));
    IpPacket first{};
    first.tuple = conntrack::ReadKey(key).ToTuple();
    first.tcp_flags = encoded.is_syn() ? packet::kTcpSyn : 0;
    first.fragment_id = encoded.fragment_id();
    first.fragment_offset = encoded.header_end();
    tracker.RestoreDatagram(
        now, {first, encoded.received_size(), encoded.has_total_size() ? encoded.total_size() : SIZE_MAX});
  }
  for (const std::string& bytes : fragments.waiting_fragments()) {
    if (IpPacket later; packet::ParseIpPacket(AsBytes(bytes), later)) tracker.AddWaitingFragment(now, later);
  }
}

}  // namespace

void ExportPendingPackets(Dispatcher& dispatcher, proto::PendingPackets& packets) {
  dispatcher.shared.gateways.ExportState(*packets.mutable_gateway_state());
  if (dispatcher.host.gateway) dispatcher.host.gateway->ExportState(*packets.mutable_gateway_state());
  for (const Shard& shard : dispatcher.shards) {
    shard.core.held.VisitPackets([&](const HeldPacket& held, packet::ByteSpan bytes) {
      EncodeHeldPacket(held, bytes, *packets.add_held_packets());
    });
  }
  for (const auto& [id, port] : dispatcher.shared.ports.ports()) {
    if (!port.fragments) continue;
    proto::PendingPackets::Fragments& fragments = *packets.add_fragments();
    fragments.set_port(ToNumber(id));
    ExportFragments(dispatcher.host.context.now, *port.fragments, fragments);
  }
}

void ImportPendingPackets(Dispatcher& dispatcher, const proto::PendingPackets& packets) {
  dispatcher.shared.gateways.ImportState(packets.gateway_state());
  if (dispatcher.host.gateway) dispatcher.host.gateway->ImportState(packets.gateway_state());
  for (const proto::PendingPackets::Fragments& fragments : packets.fragments()) {
    LocalPort* port = dispatcher.shared.ports.Find(PortId{fragments.port()});
    if (port == nullptr) continue;
    port->fragments =
        std::make_unique<FragmentTracker>(dispatcher.host.context.now, dispatcher.shared.port_states.GetStorage(*port));
    ImportFragments(dispatcher.host.context.now, fragments, *port->fragments);
  }
  for (const auto& encoded : packets.held_packets()) {
    const HeldPacket held = DecodeHeldPacket(encoded);
    const packet::ByteSpan bytes = AsBytes(encoded.data());
    Shard& shard = dispatcher.GetShard(GetLocalPort(held, bytes));
    shard.core.held.ImportPacket(held, bytes, std::bind_front(&Shard::ReplayPacket, &shard));
  }
}

}  // namespace epochwall::datapath
