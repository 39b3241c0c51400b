#include "switch/pipeline/worker.h"

#include <algorithm>

#include "switch/packet/tcp_burst.h"

namespace epochwall::datapath {
namespace {

using packet::TunnelDatagram;
using replica::MessageType;

// Such a body starts with the number of the port whose state it concerns.
bool ConcernsPort(MessageType type) {
  return (type >= MessageType::kPreviousConfirmation && type <= MessageType::kPreviousVerdict) ||
         type >= MessageType::kOpen;
}

// The inner packet is changed first, so that it keeps the mark if it is held or redirected.
void ApplyOuterEcn(TunnelDatagram& datagram, const Datagram& outer) {
  uint8_t* const ip_packet = &outer.bytes[datagram.payload.data() - outer.bytes.data()];
  const std::optional<packet::Ecn> result = packet::CombineEcn(packet::GetEcn(ip_packet), outer.outer_ecn);
  if (!result) {
    datagram.kind = TunnelDatagram::Kind::kUnmarkable;
  } else if (*result != packet::GetEcn(ip_packet)) {
    packet::SetEcn(ip_packet, *result);
  }
}

}  // namespace

void Worker::BeginCall(Time time) {
  host_inbox.time = time;
  if (const auto keys = new_keys.TakeValue()) codec.SetKeys(*keys);
  codec.AdvanceTime(time.now);
}

void Worker::SortFrames(std::span<const Datagram> frames) {
  counters.vm_frames += frames.size();
  for (const Datagram& frame : frames) {
    GetInbox(ReadLeadingPort(frame.bytes)).frames.push_back(frame);
    if (frame.gso_size != 0)
      counters.vm_frames +=
          packet::CountSegments(frame.bytes.subspan(GetFrameHeaderSize(frame.source)), frame.gso_size) - 1;
  }
}

void Worker::DecryptDatagrams(std::span<const Datagram> datagrams) {
  counters.tunnel_datagrams += datagrams.size();
  if (decoded_.size() < datagrams.size()) decoded_.resize(datagrams.size());
  for (Endpoint source; const Datagram& datagram : datagrams) {
    if (std::exchange(source, datagram.source) != datagram.source) codec.PrefetchSession(source, datagram.bytes);
  }
  TunnelDatagram* next = decoded_.data();
  for (const Datagram& datagram : datagrams) {
    codec.OpenDatagram(datagram.source, datagram.bytes, datagram.bytes.data(), *next);
    SortDatagram(*next++, datagram);
  }
  if (!is_gateway_) [[likely]]
    return;
  CoarseInstant& min_arrival_time = inboxes[index].min_arrival_time;
  for (const Datagram& datagram : datagrams) min_arrival_time = std::min(min_arrival_time, datagram.min_arrival_time);
}

[[gnu::always_inline]] inline void Worker::SortDatagram(TunnelDatagram& datagram, const Datagram& outer) {
  const packet::PacketHeader& header = datagram.header;
  const bool is_packet = datagram.kind == TunnelDatagram::Kind::kPacket;
  // A redirected packet does not name the switch that passed it on, so neither end counts that hop.
  if (is_packet && !header.Has(packet::PacketHeader::kRedirected) && outer.is_counted) [[likely]] {
    auto& counts = host_inbox.received_counts;
    if (counts.empty() || counts.back().peer != header.sender || counts.back().send_time != header.send_time) {
      counts.push_back({header.sender, header.send_time});
    }
    ++counts.back().packet_count;
  } else if (datagram.kind == TunnelDatagram::Kind::kMessage) {
    const auto sort_message = [&](MessageType type, packet::Reader body) {
      SortMessage({header.sender, type, body.rest()});
      return true;
    };
    if (replica::ForEachMessage(datagram.payload, sort_message)) return;
    datagram.kind = TunnelDatagram::Kind::kMalformed;
  }
  GetInbox(is_packet ? header.destination_port : PortId{}).datagrams.push_back(&datagram);
  if (is_packet && outer.outer_ecn != packet::Ecn::kNotEct) ApplyOuterEcn(datagram, outer);
}

void Worker::SortMessage(const PeerMessage& message) {
  if (ConcernsPort(message.type)) return GetInbox(ReadLeadingPort(message.body)).messages.push_back(message);
  host_inbox.messages.emplace_back(message);
}

std::span<uint8_t> Worker::CopyBytes(packet::ByteSpan bytes) {
  uint8_t* const copy = local_bytes_.Allocate(bytes.size());
  if (!bytes.empty()) std::memcpy(copy, bytes.data(), bytes.size());
  return {copy, bytes.size()};
}

void Worker::QueueLocalPacket(const packet::PacketHeader& header, packet::ByteSpan ip_packet) {
  local_packets_.push_back({TunnelDatagram::Kind::kPacket, header, ip_packet});
  Inbox& inbox = GetInbox(header.destination_port);
  inbox.datagrams.push_back(&local_packets_.back());
  ++inbox.local_packet_count;
}

void Worker::QueueLocalMessage(Endpoint sender, const replica::MessageWriter& message) {
  const packet::ByteSpan bytes = CopyBytes(message.GetWritten());
  SortMessage({sender, static_cast<MessageType>(bytes.front()), bytes.subspan(1)});
}

void Worker::ReleaseLocalCopies() {
  local_packets_.clear();
  local_bytes_.Reset();
}

std::vector<Datagram> Worker::SplitBurst(const Datagram& frame) {
  std::vector<Datagram> segments;
  const size_t header_size = GetFrameHeaderSize(frame.source);
  packet::SplitPlainBurst(frame.bytes.subspan(header_size), frame.gso_size, [&](size_t size) {
    segments.push_back({frame.source, {local_bytes_.Allocate(header_size + size), header_size + size}});
    return std::copy_n(frame.bytes.data(), header_size, segments.back().bytes.data());
  });
  return segments;
}

// The cipher copies a packet from the receive buffer to the send buffer.
void Worker::EncryptPackets() {
  for (const TunnelPacket& packet : tunnel_packets_) {
    if (packet.gso_size != 0) {
      EncryptBurst(packet);
      continue;
    }
    const size_t size = packet::kPacketHeaderSize + packet.bytes.size();
    codec.StartSealing(packet.header, packet.peer, packet.bytes,
                       output.ReserveTunnel(packet.tenant, packet.peer, size, packet.flow_hash));
  }
  codec.FinishSealing();
  tunnel_packets_.clear();
}

// Each segment is built in its send buffer, and encrypted there while it is in the L1 cache.
void Worker::EncryptBurst(const TunnelPacket& burst) {
  std::span<uint8_t> segment;
  const auto seal_segment = [&] {
    if (!segment.empty())
      codec.StartSealing(burst.header, burst.peer, segment, segment.data() - packet::kPacketHeaderSize);
  };
  packet::SplitPlainBurst(burst.bytes, burst.gso_size, [&](size_t size) {
    seal_segment();
    uint8_t* const datagram =
        output.ReserveTunnel(burst.tenant, burst.peer, packet::kPacketHeaderSize + size, burst.flow_hash);
    segment = {datagram + packet::kPacketHeaderSize, size};
    return segment.data();
  });
  seal_segment();
}

}  // namespace epochwall::datapath
