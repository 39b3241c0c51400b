#pragma once

#include <vector>

#include "switch/packet/packet_header.h"
#include "switch/pipeline/io.h"
#include "switch/replica/messages.h"

namespace epochwall::datapath {

struct PeerMessage {
  Endpoint peer;
  replica::MessageType type{};
  packet::ByteSpan body;
};

// A worker's input for one shard.
struct Inbox {
  void Clear() {
    messages.clear();
    ClearPackets();
  }
  void ClearPackets() {
    datagrams.clear();
    frames.clear();
    local_packet_count = 0;
    min_arrival_time = CoarseInstant::max();
  }

  std::vector<PeerMessage> messages;
  std::vector<const packet::TunnelDatagram*> datagrams;  // Of any kind but kMessage.
  std::vector<Datagram> frames;
  size_t local_packet_count = 0;                          // The last of `datagrams` are from ports in other shards.
  CoarseInstant min_arrival_time = CoarseInstant::max();  // Of `datagrams`, at a gateway.
};

// The number that starts a frame or a message's body. 0 if `bytes` are truncated, which the shard then finds too.
inline PortId ReadLeadingPort(packet::ByteSpan bytes) {
  return PortId{bytes.size() >= sizeof(uint64_t) ? packet::Load<uint64_t>(bytes.data()) : 0};
}

}  // namespace epochwall::datapath
