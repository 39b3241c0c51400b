// Parsed packets on their way through the pipeline.
#pragma once

#include "switch/conntrack/table.h"
#include "switch/packet/tunnel.h"

namespace epochwall::datapath {

struct LocalPort;

// Packets whose table lookups are prefetched together.
inline constexpr size_t kBatchSize = 64;

struct InboundPacket {
  packet::PacketHeader header;
  packet::IpPacket ip;
  LocalPort* port = nullptr;  // The destination, if it is bound here.
  conntrack::HashedKey key;
};

struct OutboundPacket {
  packet::IpPacket ip;
  LocalPort* port = nullptr;  // The source, which is bound to this host.
  conntrack::HashedKey key;
};

}  // namespace epochwall::datapath
