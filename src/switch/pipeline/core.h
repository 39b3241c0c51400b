// The parts that both directions of the pipeline use.
#pragma once

#include "switch/pipeline/packet_kinds.h"
#include "switch/pipeline/path_monitor.h"
#include "switch/pipeline/peer_exchange.h"
#include "switch/pipeline/peer_leases.h"
#include "switch/pipeline/routes.h"
#include "switch/replica/replicator.h"

namespace epochwall::datapath {

// Packets whose table lookups are prefetched together.
inline constexpr size_t kBatchSize = packet::TunnelCodec::kMaxBatchSize;

struct Core final : replica::Replicator::Listener {
  Core(const Config& config, const policy::Store& store, lease::LeaseSet& leases, conntrack::Storage& storage,
       Output& output, Time time)
      : context(config, store, leases, storage, output, time),
        ports(context, config.default_tenant_quota),
        tracker(context, config.max_entries),
        replicator(context, *this, config.imported_entries) {}

  void HandleBinding(PortId id, replica::ReplicatedPort& port) override {
    routes.StartAnnouncement(ports.Add(id, port));
  }
  void HandleUnbinding(PortId id) override {
    routes.StopAnnouncement(id);
    ports.Erase(id);
  }
  void HandleProgress(PortId id) override { held.RequestReplay(id); }

  Context context;
  PortTable ports;
  Tracker tracker;
  DropLog drops{context, ports};
  PathMonitor paths{context, drops};
  HoldQueue held{context};
  Routes routes{context, ports};
  PeerExchange exchange{context, ports, tracker, held};
  PeerLeases peer_leases{context};
  replica::Replicator replicator;
};

// The index buckets of `packets` are on their way. Each pass is a short loop, so its cache misses overlap.
template <typename Packet, typename Function>
void ProcessWithPrefetch(Core& core, std::span<Packet> packets, Function process) {
  Tracker& tracker = core.tracker;
  for (Packet& packet : packets) core.context.table.PrefetchEntry(*packet.port->partition, packet.key);
  // Collected without a branch, which would be mispredicted at about every other packet after an edit.
  std::array<const Packet*, kBatchSize> stale_packets;
  size_t stale_count = 0;
  for (const Packet& packet : packets) {
    if (packet.key.candidate == kNoSlot) continue;
    stale_packets[stale_count] = &packet;
    stale_count += tracker.IsStale(*packet.port, packet.key.candidate) ? 1 : 0;
  }
  const std::span stale = std::span(stale_packets).first(stale_count);
  for (const Packet* packet : stale) tracker.PrefetchRemotePort(packet->key.candidate);
  for (const Packet* packet : stale) tracker.FindCurrent(*packet->port, packet->key);
  for (const Packet& packet : packets) process(packet);
}

}  // namespace epochwall::datapath
