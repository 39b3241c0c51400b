// The fast path from a VM to the tunnel, or to another local port: packets of established, allowed connections.
//
//   Worker::SortFrames                                              by shard
//   CheckSources, ParsePackets, LookUpConnections, ForwardPacket    here, under the shard's lock
//   Worker::EncryptPackets                                          segments, encapsulates and encrypts
//
// A stage passes any other packet to the slow path (outbound.h), which ends in SendPacket too.
#pragma once

#include "switch/pipeline/ingress.h"
#include "switch/pipeline/outbound.h"

namespace epochwall::datapath {

// The header's flags that describe the sender's entry.
inline uint8_t DescribeEntry(const Entry& entry) {
  return PacketHeader::kHasEntry | (entry.HasAny(Entry::kConfirmed) ? PacketHeader::kConfirmed : 0) |
         (entry.IsInitiator() ? PacketHeader::kFromInitiator : 0);
}

inline Orientations GetEgressOrientation(const Entry& entry) {
  return entry.IsInitiator() ? kSourceOpened : kDestinationOpened;
}

class Egress {
 public:
  Egress(Core& core, Ingress& ingress)
      : core_(core), table_(core.context.table), ingress_(ingress), slow_path_(core, *this, ingress) {}

  // At most kBatchSize frames. `is_metered` is for one that was held after a limit had counted it.
  void ProcessBatch(std::span<const Datagram> frames, bool is_metered = false);
  // `ip.tuple` is complete.
  void ProcessPacket(LocalPort& port, const IpPacket& ip);
  // The last stage, which the slow path shares. Completes `header` with the source's fields.
  void SendPacket(const OutboundPacket& packet, PacketHeader& header, Endpoint peer);

 private:
  void CheckSources(std::span<const Datagram> frames, PacketBatch<OutboundPacket>& batch);
  void ParsePackets(PacketBatch<OutboundPacket>& batch, bool is_metered);
  void ForwardPacket(const OutboundPacket& packet);
  void ForwardBurst(const OutboundPacket& burst);
  // Returns kNoSlot unless the entry's cached action decides about `packet`, whose segments have at most `max_size`
  // bytes.
  Slot FindEstablishedEntry(const OutboundPacket& packet, size_t max_size);
  void ApplyAction(const OutboundPacket& packet, Slot slot);

  Core& core_;
  conntrack::Table& table_;
  Ingress& ingress_;
  Outbound slow_path_;
};

}  // namespace epochwall::datapath
