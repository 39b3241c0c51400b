#include "switch/pipeline/worker.h"

#include <algorithm>

namespace epochwall::datapath {
namespace {

using packet::TunnelDatagram;
using replica::MessageType;

// 0 if `bytes` are truncated, which the shard then finds too.
PortId ReadPort(packet::ByteSpan bytes) {
  return PortId{bytes.size() >= sizeof(uint64_t) ? packet::Load<uint64_t>(bytes.data()) : 0};
}

// Such a body starts with the number of the port whose state it concerns.
bool ConcernsPort(MessageType type) {
  return (type >= MessageType::kPreviousConfirmation && type <= MessageType::kPreviousVerdict) ||
         type >= MessageType::kOpen;
}

}  // namespace

void Worker::SortFrames(std::span<const Datagram> frames) {
  counters.vm_frames += frames.size();
  for (const Datagram& frame : frames) GetInbox(ReadPort(frame.bytes)).frames.push_back(frame);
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
  (ConcernsPort(message.type) ? GetInbox(ReadPort(message.body)).messages : host_inbox.messages).push_back(message);
}

std::span<uint8_t> Worker::CopyBytes(packet::ByteSpan bytes) {
  uint8_t* const copy = local_bytes_.Allocate(bytes.size());
  std::ranges::copy(bytes, copy);
  return {copy, bytes.size()};
}

void Worker::QueueLocalPacket(const packet::PacketHeader& header, packet::ByteSpan ip_packet) {
  local_packets_.push_back({TunnelDatagram::Kind::kPacket, header, CopyBytes(ip_packet)});
  GetInbox(header.destination_port).datagrams.push_back(&local_packets_.back());
}

void Worker::QueueLocalMessage(Endpoint sender, const replica::MessageWriter& message) {
  const packet::ByteSpan bytes = CopyBytes(message.GetWritten());
  SortMessage({sender, static_cast<MessageType>(bytes.front()), bytes.subspan(1)});
}

void Worker::RemoveLocalPackets(size_t first_index, absl::FunctionRef<void(const TunnelDatagram&)> visit) {
  for (size_t index = first_index; index < local_packets_.size(); ++index) {
    GetInbox(local_packets_[index].header.destination_port).datagrams.pop_back();
    visit(local_packets_[index]);
  }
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
