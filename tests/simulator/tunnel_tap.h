// Decrypts the datagrams for one switch, and lets the network's duplicates pass its replay window. A restart empties
// that window, so the promises must hold without it.
#pragma once

#include <map>

#include "absl/container/flat_hash_set.h"
#include "switch/packet/tunnel.h"

namespace epochwall::simulator {

class TunnelTap {
 public:
  static constexpr packet::TunnelKey kKey{.id = 1, .secret = {1, 2, 3}};

  TunnelTap(std::string cluster_id, Endpoint receiver) : cluster_id_(std::move(cluster_id)), receiver_(receiver) {}

  // The payload is valid until the next call.
  packet::TunnelDatagram OpenDatagram(Endpoint source, packet::ByteSpan datagram) {
    return GetCodec(source).InspectDatagram(source, receiver_, datagram, plaintext_);
  }
  // As OpenDatagram, at its arrival. A duplicate gets a new sequence number.
  packet::ByteSpan ReceiveDatagram(Endpoint source, packet::Bytes& datagram) {
    const packet::TunnelDatagram opened = OpenDatagram(source, datagram);
    const bool is_packet = opened.kind == packet::TunnelDatagram::Kind::kPacket;
    const size_t header_size = is_packet ? packet::kPacketHeaderSize : packet::kMessageHeaderSize;
    const auto tag = packet::Load<uint64_t>(&datagram[header_size - sizeof(uint64_t)]);
    if (!packet::HasPreviousFormat(datagram) && !received_tags_.insert(tag).second) {
      is_packet ? GetCodec(source).SealPacket(opened.header, receiver_, opened.payload, datagram.data())
                : GetCodec(source).SealMessages(receiver_, opened.payload, datagram.data());
    }
    return opened.payload;
  }

 private:
  packet::TunnelCodec& GetCodec(Endpoint source) {
    return codecs_.try_emplace(source, packet::TunnelCodec::Options{cluster_id_, source}, std::span(&kKey, 1))
        .first->second;
  }

  std::string cluster_id_;
  Endpoint receiver_;
  std::map<Endpoint, packet::TunnelCodec> codecs_;
  absl::flat_hash_set<uint64_t> received_tags_;
  packet::Bytes plaintext_;
};

}  // namespace epochwall::simulator
