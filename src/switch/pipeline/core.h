// The parts that both directions of one shard's pipeline use.
#pragma once

#include "switch/pipeline/deletion_log.h"
#include "switch/pipeline/entry_queries.h"
#include "switch/pipeline/packet_kinds.h"
#include "switch/pipeline/peer_exchange.h"
#include "switch/pipeline/pin_tracker.h"
#include "switch/pipeline/shared_state.h"

namespace epochwall::datapath {

struct Core {
  Core(SharedState& shared, size_t shard_index, uint32_t max_entries)
      : context(shared.contexts[shard_index]),
        ports(shared.ports),
        port_states(shared.port_states),
        routes(shared.routes),
        outages(shared.outages),
        replicator(shared.replicator),
        claims(shared.claims),
        tracker(context, ports, max_entries),
        drops(context, ports, shared.former_ports) {}

  // The VM's announcement counts even if its packet is dropped.
  void HandleAnnouncement(const LocalPort& port, const packet::AddressAnnouncement& announcement) const {
    claims.HandleAnnouncement(context.now, *port.scope, *port.policy, announcement);
    context.worker->deadline = std::min(context.worker->deadline, claims.GetNextDeadline());
  }

  Context& context;
  PortTable& ports;
  PortStateStore& port_states;
  const Routes& routes;
  const PeerOutages& outages;
  replica::Replicator& replicator;
  ClaimRequester& claims;
  Tracker tracker;
  PinTracker pins{context, tracker};
  DeletionLog deletions;
  DropLog drops;
  PendingDrops pending_drops{context, ports, drops};
  HoldQueue held{context, ports};
  PeerExchange exchange{context, ports, tracker, held};
  EntryQueries entry_queries{context, ports, routes, tracker, pending_drops};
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
