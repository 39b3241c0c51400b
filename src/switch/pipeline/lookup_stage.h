// The stage that both directions of the fast path share.
#pragma once

#include "switch/pipeline/core.h"

namespace epochwall::datapath {

// An entry's key is the tuple as its own VM sends it.
inline const packet::Tuple& GetLocalTuple(const OutboundPacket& packet) { return packet.ip.tuple; }
inline packet::Tuple GetLocalTuple(const InboundPacket& packet) { return packet.ip.tuple.Reverse(); }

// Sets each packet's key, loads its entry into the cache, and revalidates the entry if an edit has made it stale. Each
// step is a short loop, so that its cache misses overlap.
template <typename Packet>
void LookUpConnections(Core& core, PacketBatch<Packet>& batch) {
  const conntrack::Table& table = core.context.table;
  Tracker& tracker = core.tracker;
  for (Packet& packet : batch) table.PrefetchIndex(*packet.port->partition, GetLocalTuple(packet), packet.key);
  for (Packet& packet : batch) table.PrefetchEntry(*packet.port->partition, packet.key);
  if (core.flow_logger.HasLogs()) {
    for (const Packet& packet : batch) table.PrefetchCounters(packet.key.candidate);
  }
  // Collected without a branch, which would be mispredicted at about every other packet after an edit.
  std::array<const Packet*, kBatchSize> stale_packets;
  size_t stale_count = 0;
  for (const Packet& packet : batch) {
    if (packet.key.candidate == kNoSlot) continue;
    stale_packets[stale_count] = &packet;
    stale_count += tracker.IsStale(*packet.port, packet.key.candidate) ? 1 : 0;
  }
  const std::span stale = std::span(stale_packets).first(stale_count);
  for (const Packet* packet : stale) tracker.PrefetchVerdict(*packet->port, packet->key.candidate);
  for (const Packet* packet : stale) tracker.FindCurrent(*packet->port, packet->key);
}

}  // namespace epochwall::datapath
