// The parts that both directions of one shard's pipeline use.
#pragma once

#include "switch/pipeline/deletion_log.h"
#include "switch/pipeline/entry_queries.h"
#include "switch/pipeline/hairpin.h"
#include "switch/pipeline/owner_locator.h"
#include "switch/pipeline/packet_kinds.h"
#include "switch/pipeline/peer_exchange.h"
#include "switch/pipeline/pin_recovery.h"
#include "switch/pipeline/pin_tracker.h"
#include "switch/pipeline/reply_verifier.h"
#include "switch/pipeline/shared_state.h"

namespace epochwall::datapath {

struct Core {
  Core(SharedState& shared, size_t shard_index, uint32_t max_entries, const ShardBacklog& backlog)
      : context(shared.contexts[shard_index]),
        ports(shared.ports),
        port_states(shared.port_states),
        locations(shared.locations),
        outages(shared.outages),
        gateways(shared.gateways),
        replicator(shared.replicator),
        claims(shared.claims),
        announcement_recovery(shared.announcement_recovery),
        flow_logger(context, ports, shared.flow_log_queue.get()),
        tracker(context, ports, flow_logger, max_entries),
        drops(context, ports),
        reply_order(context, held, backlog) {}

  // The VM's announcement counts even if its packet is dropped.
  void HandleAnnouncement(const LocalPort& port, const packet::AddressAnnouncement& announcement) const {
    claims.HandleAnnouncement(context.now, *port.scope, *port.policy, announcement);
    announcement_recovery.HandleAnnouncement(context.now, port.id, announcement);
    context.worker->deadline =
        std::min({context.worker->deadline, claims.GetNextDeadline(), announcement_recovery.GetNextDeadline()});
  }

  Context& context;
  PortTable& ports;
  PortStateStore& port_states;
  const PortLocations& locations;
  const PeerOutages& outages;
  const GatewaySelector& gateways;
  replica::Replicator& replicator;
  ClaimRequester& claims;
  AnnouncementRecovery& announcement_recovery;
  FlowLogger flow_logger;
  Tracker tracker;
  PinTracker pins{context, tracker};
  PinRecovery pin_recovery;
  OwnerLocator owner_locator;
  DeletionLog deletions;
  DropLog drops;
  PendingDrops pending_drops{context, ports, drops};
  HoldQueue held{context, ports};
  ReplyOrder reply_order;
  ReplyVerifier reply_verifier{context, ports, held};
  HairpinGate hairpins{context, ports, gateways, held};
  PeerExchange exchange{context, ports, tracker, held, reply_order};
  EntryQueries entry_queries{context, ports, locations, tracker, pending_drops};
};

}  // namespace epochwall::datapath
