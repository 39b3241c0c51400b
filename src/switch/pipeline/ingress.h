// The fast path from the tunnel, or from another local port, to a VM: packets of established, allowed connections.
//
//   Worker::DecryptDatagrams                                            in place; also sorts them by shard
//   ParsePackets, CheckDestination, LookUpConnections, ReceivePacket    here, under the shard's lock
//
// A stage passes any other packet to the slow path (inbound.h), which ends in DeliverPacket too.
#pragma once

#include "switch/pipeline/inbound.h"

namespace epochwall::datapath {

inline Orientations GetIngressOrientation(const Entry& entry) {
  return entry.IsInitiator() ? kDestinationOpened : kSourceOpened;
}

class Ingress {
 public:
  explicit Ingress(Core& core) : core_(core), table_(core.context.table), slow_path_(core, *this) {}

  // At most kBatchSize datagrams.
  void ProcessBatch(std::span<const packet::TunnelDatagram* const> datagrams);
  void ProcessPacket(const PacketHeader& header, const IpPacket& ip);
  // The last stage, which the slow path shares. The flow log counts a delivered packet in `slot`, which may be kNoSlot.
  void DeliverPacket(const InboundPacket& packet, Orientations orientations, bool has_entry, lease::Lease lease,
                     Slot slot);
  // Writes a VM-link frame, which must leave before `lease` expires.
  // Returns the copy of `ip_packet`, which may be changed until the next frame is written.
  uint8_t* WriteFrame(const LocalPort& port, packet::ByteSpan ip_packet, uint32_t flow_hash, lease::Lease lease,
                      const DeliveryRecord* record = nullptr);

 private:
  void ParsePackets(std::span<const packet::TunnelDatagram* const> datagrams, PacketBatch<InboundPacket>& batch);
  bool CheckDestination(InboundPacket& packet);
  void ReceivePacket(const InboundPacket& packet);
  // Returns kNoSlot unless the connection is confirmed and allowed, and both ends agree on it.
  Slot FindEstablishedEntry(const InboundPacket& packet);

  Core& core_;
  conntrack::Table& table_;
  Inbound slow_path_;
};

}  // namespace epochwall::datapath
