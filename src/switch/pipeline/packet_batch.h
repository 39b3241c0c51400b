// Packets on their way through the fast path's stages, each of which fills in what it finds.
#pragma once

#include "switch/conntrack/table.h"
#include "switch/packet/tunnel.h"
#include "switch/pipeline/io.h"

namespace epochwall::datapath {

struct LocalPort;

// Packets whose table lookups are prefetched together.
inline constexpr size_t kBatchSize = 64;

struct InboundPacket {
  packet::PacketHeader header;
  packet::IpPacket ip;
  LocalPort* port = nullptr;  // The destination, if it is bound here.
  conntrack::HashedKey key;
  uint16_t public_l4_port = 0;  // Of a packet from a gateway: its destination's before the translation.
};

struct OutboundPacket {
  packet::IpPacket ip;
  LocalPort* port = nullptr;  // The source, which is bound to this host.
  conntrack::HashedKey key;
  // Has `ip.bytes`, which a stage may rewrite, behind the frame's header as headroom. It is valid until the Datapath
  // call returns. Empty for a packet that the slow path has built or held.
  Datagram frame;
};

template <typename Packet>
class PacketBatch {
 public:
  // Replaces the packets by those for which `fill(input, packet)` returns true. `packet` has stale contents.
  template <typename Input, typename Function>
  void FillPackets(std::span<Input> inputs, Function fill) {
    size_t count = 0;
    for (Input& input : inputs) count += fill(input, packets_[count]) ? 1 : 0;
    size_ = count;
  }
  // Keeps, in order, the packets for which `check` returns true. It may change them.
  template <typename Function>
  void FilterPackets(Function check) {
    FillPackets(std::span(begin(), end()), [&](Packet& packet, Packet& kept) {
      if (!check(packet)) return false;
      if (&kept != &packet) [[unlikely]]
        kept = packet;
      return true;
    });
  }

  Packet* begin() { return packets_.data(); }
  Packet* end() { return begin() + size_; }

 private:
  size_t size_ = 0;
  std::array<Packet, kBatchSize> packets_;
};

}  // namespace epochwall::datapath
