#include "switch/pipeline/worker.h"

#include <algorithm>

namespace epochwall::datapath {
namespace {

using packet::TunnelDatagram;
using replica::MessageType;

// Such a body starts with the number of the port whose state it concerns.
bool ConcernsPort(MessageType type) {
  return (type >= MessageType::kPreviousConfirmation && type <= MessageType::kPreviousVerdict) ||
         type >= MessageType::kOpen;
}

}  // namespace

void Worker::BeginCall(Time time) {
  host_inbox.time = time;
  if (const auto keys = new_keys.TakeValue()) codec.SetKeys(*keys);
  codec.AdvanceTime(time.now);
}

void Worker::SortFrames(std::span<const Datagram> frames) {
  counters.vm_frames += frames.size();
  for (const Datagram& frame : frames) GetInbox(ReadLeadingPort(frame.bytes)).frames.push_back(frame);
}

void Worker::SortDatagrams(std::span<const Datagram> datagrams) {
  counters.tunnel_datagrams += datagrams.size();
  if (decoded_.size() < datagrams.size()) decoded_.resize(datagrams.size());
  TunnelDatagram* next = decoded_.data();
  for (const Datagram& datagram : datagrams) {
    codec.OpenDatagram(datagram.source, datagram.bytes, local_bytes_.Allocate(datagram.bytes.size()), *next);
    SortDatagram(*next++, datagram);
  }
}

[[gnu::always_inline]] inline void Worker::SortDatagram(TunnelDatagram& datagram, const Datagram& outer) {
  const packet::PacketHeader& header = datagram.header;
  const bool is_packet = datagram.kind == TunnelDatagram::Kind::kPacket;
  // A redirected packet does not name the switch that passed it on, so neither end counts that hop.
  if (is_packet && !header.Has(packet::PacketHeader::kRedirected)) [[likely]] {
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
  if (is_packet && outer.outer_ecn != packet::Ecn::kNotEct) ApplyOuterEcn(datagram, outer.outer_ecn);
}

// The inner packet is changed first, so that it keeps the mark if it is held or redirected.
void Worker::ApplyOuterEcn(TunnelDatagram& datagram, packet::Ecn outer_ecn) {
  const packet::Ecn inner_ecn = packet::GetEcn(datagram.payload.data());
  const std::optional<packet::Ecn> result = packet::CombineEcn(inner_ecn, outer_ecn);
  if (!result) {
    datagram.kind = TunnelDatagram::Kind::kUnmarkable;
  } else if (*result != inner_ecn) {
    const std::span<uint8_t> copy = CopyBytes(datagram.payload);
    packet::SetEcn(copy.data(), *result);
    datagram.payload = copy;
  }
}

void Worker::SortMessage(const PeerMessage& message) {
  if (ConcernsPort(message.type)) return GetInbox(ReadLeadingPort(message.body)).messages.push_back(message);
  host_inbox.messages.emplace_back(message);
}

std::span<uint8_t> Worker::CopyBytes(packet::ByteSpan bytes) {
  uint8_t* const copy = local_bytes_.Allocate(bytes.size());
  std::copy_n(bytes.data(), bytes.size(), copy);
  return {copy, bytes.size()};
}

void Worker::QueueLocalPacket(const packet::PacketHeader& header, packet::ByteSpan ip_packet) {
  local_packets_.push_back({TunnelDatagram::Kind::kPacket, header, CopyBytes(ip_packet)});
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

void Worker::SealPackets() {
  for (const auto& [header, peer, datagram] : unsealed_packets_)
    codec.SealPacket(header, peer, datagram.subspan(packet::kPacketHeaderSize), datagram.data());
  unsealed_packets_.clear();
}

}  // namespace epochwall::datapath
