// The parts that both directions of the pipeline use.
#pragma once

#include "switch/pipeline/drop_log.h"
#include "switch/pipeline/entry_exchange.h"
#include "switch/pipeline/peer_leases.h"
#include "switch/pipeline/restorer.h"

namespace epochwall::datapath {

// Packets whose table lookups are prefetched together.
inline constexpr size_t kBatchSize = packet::TunnelCodec::kMaxBatchSize;

struct Core {
  Core(const Config& config, const policy::Store& store, lease::LeaseSet& leases, conntrack::Storage& storage,
       Output& output, Time time)
      : context(config, store, leases, output, time),
        file(storage, config.cluster_id + " " + config.host_id, context.random()),
        ports(context, config.default_tenant_quota),
        tracker(context, ports, file, config.max_entries) {}

  Context context;
  conntrack::StateFile file;
  PortTable ports;
  Tracker tracker;
  DropLog drops{context, ports};
  TcpEntries tcp{context, tracker};
  Reconciler reconciler{context, tracker, tcp};
  Restorer restorer{context, ports, tracker, tcp};
  HoldQueue held{context};
  EntryExchange exchange{context, ports, tracker, reconciler, held};
  PeerLeases peer_leases{context};
};

// The index buckets of `packets` are on their way. Each pass is a short loop, so its cache misses overlap.
template <typename Packet, typename Function>
void ProcessWithPrefetch(Tracker& tracker, std::span<Packet> packets, Function process) {
  for (Packet& packet : packets) tracker.table().PrefetchEntry(packet.key);
  // Collected without a branch, which would be mispredicted at about every other packet after an edit.
  std::array<const Packet*, kBatchSize> stale_packets;
  size_t stale_count = 0;
  for (const Packet& packet : packets) {
    if (packet.port == nullptr || packet.key.candidate == kNoSlot) continue;
    stale_packets[stale_count] = &packet;
    stale_count += tracker.PredatesLastChange(*packet.port, packet.key.candidate) ? 1 : 0;
  }
  const std::span stale = std::span(stale_packets).first(stale_count);
  for (const Packet* packet : stale) tracker.PrefetchRemotePort(packet->key.candidate);
  for (const Packet* packet : stale) {
    if (packet->port->IsBound() && !packet->port->may_have_stale_entries)
      tracker.FindCurrent(*packet->port, packet->key);
  }
  for (const Packet& packet : packets) process(packet);
}

// The header carries the L4 fields that a later fragment lacks.
inline void CopyFlowToHeader(const packet::Tuple& tuple, packet::PacketHeader& header) {
  header.src_port = tuple.ports.src_port;
  header.dst_port = tuple.ports.dst_port;
  header.protocol = tuple.protocol;
  if (tuple.ports.is_icmp_reply) header.flags |= packet::PacketHeader::kIcmpReply;
}

inline bool ParseWithHeader(packet::ByteSpan bytes, const packet::PacketHeader& header, packet::IpPacket& packet) {
  if (!packet::ParseIpPacket(bytes, packet)) return false;
  if (packet.fragment == packet::FragmentKind::kLater) {
    packet.tuple.protocol = header.protocol;
    packet.tuple.ports = {header.src_port, header.dst_port, header.Has(packet::PacketHeader::kIcmpReply)};
  }
  return true;
}

}  // namespace epochwall::datapath
