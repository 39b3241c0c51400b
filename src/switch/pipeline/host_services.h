// The protocols that concern the whole switch and no single port: peer leases, path counts, routes and the choice of
// holders.
#pragma once

#include "common/prefetch_list.h"
#include "switch/pipeline/path_monitor.h"
#include "switch/pipeline/peer_leases.h"
#include "switch/pipeline/shared_state.h"

namespace epochwall::datapath {

class alignas(64) HostServices {
 public:
  HostServices(SharedState& shared, std::string host_id)
      : context(shared.contexts.back()),
        ports(shared.ports),
        drops(context, ports, shared.former_ports),
        shared_(shared),
        host_id_(std::move(host_id)) {}

  // These two need the context's mutex.
  // Empties `inbox`, but defers the messages that change what shards read.
  void ProcessInbox(HostInbox& inbox);
  Instant GetNextDeadline() const;

  bool HasDeferredMessages() const { return has_deferred_messages_; }

  // These three need exclusive access.
  // Returns true if a message may have granted a lease.
  bool HandleDeferredMessages();
  void RefreshHost();
  void Tick();

  Context& context;
  PortTable& ports;
  DropLog drops;
  PathMonitor paths{context, drops};
  void ListHotMemory(PrefetchList& list) const {
    list.AddBytes(this, 1);
    list.AddObjects(paths);
    list.AddMembers(deferred_messages_, ranking_time_);
    list.AddBytes(&peer_leases_, 1);
  }

 private:
  struct DeferredMessage {
    Endpoint peer;
    MessageType type{};
    packet::Bytes body;
  };

  bool HandleMessage(Endpoint peer, MessageType type, packet::Reader body);
  bool HandleDeferredMessage(Endpoint peer, MessageType type, packet::Reader body);
  void RankHoldersIfDue();

  SharedState& shared_;
  std::string host_id_;
  PeerLeases peer_leases_{context};
  std::vector<DeferredMessage> deferred_messages_;
  Relaxed<bool> has_deferred_messages_;
  Instant ranking_time_ = Instant::max();
  Instant earliest_ranking_time_ = Instant::min();
};

}  // namespace epochwall::datapath
