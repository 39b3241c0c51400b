// The protocols that concern the whole switch and no single port: peer leases, path counts, port locations and the
// choice of holders. Only the control thread runs them.
#pragma once

#include "common/prefetch_list.h"
#include "switch/pipeline/gateway_services.h"
#include "switch/pipeline/path_monitor.h"
#include "switch/pipeline/peer_leases.h"
#include "switch/pipeline/shared_state.h"

namespace epochwall::datapath {

class alignas(64) HostServices {
 public:
  HostServices(SharedState& shared, std::string host_id)
      : context(shared.contexts.back()),
        ports(shared.ports),
        drops(context, ports),
        gateway(shared.edge ? std::make_unique<GatewayServices>(shared) : nullptr),
        shared_(shared),
        host_id_(std::move(host_id)) {}

  // Empties `inbox`, and queues its messages. It sends nothing, so the Output may call it.
  void ProcessInbox(HostInbox& inbox);
  bool HasUrgentWork() const { return !queued_messages_.empty() || !lease_senders_.empty(); }
  // Leaves those that change what shards read to HandleExclusiveMessages. Returns true if one may have granted a lease.
  bool HandleQueuedMessages();
  void Tick();
  Instant GetNextDeadline() const;
  bool HasExclusiveMessages() const { return !exclusive_messages_.empty(); }
  // As the Replicator's, but what needs exclusive access waits for ApplyPendingEpochs.
  void SetStartEpoch(Epoch epoch) { pending_start_epoch_ = pending_start_epoch_.value_or(epoch); }
  void SetCommittedEpoch(Epoch epoch);
  bool HasPendingEpochs() const { return pending_start_epoch_ || pending_committed_epoch_; }
  Instant GetExclusiveDeadline() const;

  // These need exclusive access.
  void HandleExclusiveMessages();
  void ApplyPendingEpochs();
  void TickExclusively();
  void RefreshHost();

  Context& context;
  PortTable& ports;
  DropLog drops;
  PathMonitor paths{context, drops};
  const std::unique_ptr<GatewayServices> gateway;  // Null except on a gateway.
  void ListHotMemory(PrefetchList& list) const {
    list.AddBytes(this, 1);
    list.AddObjects(paths);
    list.AddMembers(queued_messages_, ranking_time_);
    list.AddBytes(&peer_leases_, 1);
  }

  // Returns whether to ask the relay for its deferred edits now.
  bool TakeUpdateRequest(Instant now);

 private:
  bool HandleMessage(OwnedMessage& message);
  bool HandleExclusiveMessage(Endpoint peer, MessageType type, packet::Reader body);
  void RankHoldersIfDue();

  SharedState& shared_;
  std::string host_id_;
  PeerLeases peer_leases_{context};
  std::vector<OwnedMessage> queued_messages_;
  std::vector<OwnedMessage> exclusive_messages_;
  std::vector<Endpoint> lease_senders_;
  std::optional<Epoch> pending_start_epoch_;
  std::optional<Epoch> pending_committed_epoch_;
  Instant update_request_time_ = Instant::max();
  Instant earliest_update_request_time_ = Instant::min();
  Instant ranking_time_ = Instant::max();
  Instant earliest_ranking_time_ = Instant::min();
};

}  // namespace epochwall::datapath
