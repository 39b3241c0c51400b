// Runs a datapath's shards on its workers, so that no thread depends on another's progress.
//
// State is divided by port, because a port is the unit of replication: no format or protocol depends on the number of
// shards. Work is divided by whichever worker has read a packet, so no packet moves between cores. A worker decrypts,
// sorts its batch by shard, and then takes each shard's lock once, starting with those that are free. It encrypts and
// sends without a lock.
//
// A paused worker stalls the flows that it reads, and the one shard that it may have locked. The others leave that
// shard's input in its backlog and go on.
//
// A flow has one reader, which keeps it in order. But any worker may replay a held packet or take a backlog. So a
// worker that adds to or takes from either sends its output first, or before it unlocks the shard.
//
// Worker 0 is the control thread. It alone runs the HostServices, to which the others post reports. It publishes leases
// and policy as snapshots, which a shard adopts when it is next locked. Only a change to the set of ports, replicas or
// hosts needs exclusive access, which is all shards' locks.
//
// An update does not wait for a stalled shard, which becomes outdated instead: its part of the ports, replicas and
// policy stays as it is. After its worker has finished, no other enters it until the control thread has applied what it
// has missed. So a shard must read no other shard's part. The HostServices' exclusive work does wait for it.
//
// journal/worker-independence.md has the alternatives.
#pragma once

#include "switch/pipeline/host_services.h"
#include "switch/pipeline/shard.h"
#include "switch/pipeline/table_clock.h"

namespace epochwall::datapath {

class Dispatcher final : private replica::Replicator::Listener {
 public:
  Dispatcher(const Config& config, const policy::Store& store, lease::LeaseSet& leases, conntrack::Storage& storage,
             Output& output, Time time);

  // `sort` is one of Worker's.
  void ProcessInput(size_t worker_index, Time time, std::span<const Datagram> input,
                    void (Worker::*sort)(std::span<const Datagram>));
  // Empties the worker's HostInbox.
  void ReportToHost(Worker& worker);
  // For any thread but the owner of exclusive access. `read` must not send. Returns false if the shard is stalled.
  bool TryReadShard(Shard& shard, absl::FunctionRef<void()> read);

  // The rest are for the control thread, and are in dispatcher_control.cc.
  void Tick(Time time);
  Instant GetNextDeadline() const;
  void CollectReports();
  void PublishLeases();
  // These two follow a Store::Commit, in this order.
  void PublishPolicy(const policy::CommitResult& result);
  void ApplyCommit(const policy::CommitResult& result);
  void SelectTunnelFormat();
  // Makes the shards that are not locked adopt their snapshots.
  void UpdateIdleShards();
  bool HasExclusiveAccess() const { return exclusive_depth_ > 0; }
  // These two throw ShardStalled.
  void ReadShard(Shard& shard, absl::FunctionRef<void()> read);
  void RunOnShard(PortId port, Time time, absl::FunctionRef<void(Shard&)> work);
  // They nest. The first returns false, and has locked nothing, if a shard is stalled. The second leaves such shards
  // outdated, and updates those that no longer are stalled.
  bool TryLockExclusive();
  void LockAvailableShards(Time time);
  void UpdateResumedShards(Time time);
  void UnlockExclusive();
  // Sets the time of the HostServices, and with exclusive access that of the shards.
  void BeginCall(Time time);
  // Must follow whatever sends a packet or a message.
  void FinishCall(Time time);
  void ListHotMemory(PrefetchList& list) const;

  Shard& GetShard(PortId port) { return shards[shared.table.GetShardIndex(port)]; }

  std::deque<Worker> workers;
  SharedState shared;
  HostServices host;
  std::deque<Shard> shards;

 private:
  void HandleBinding(PortId id, replica::ReplicatedPort& port) override;
  void HandleUnbinding(PortId id) override;
  void HandleProgress(PortId id) override { GetShard(id).core.held.RequestReplay(id); }

  bool HasExclusiveAccess(const Worker& worker) const { return worker.index == 0 && exclusive_depth_ > 0; }
  bool HasExclusiveAccess(const Shard& shard) const { return exclusive_depth_ > 0 && !shard.core.context.is_outdated; }
  void ProcessInboxes(Worker& worker, Time time);
  // Returns one of the worker's pending shards, and whether it is locked. Otherwise it is stalled.
  std::pair<Shard*, bool> LockPendingShard(const Worker& worker);
  // Work on a locked shard goes between these two. The first returns false if the shard has become outdated before its
  // backlog was empty, which the control thread never sees. The second unlocks it.
  bool EnterShard(Worker& worker, Shard& shard, Time time);
  void LeaveShard(Worker& worker, Shard& shard);
  void PublishShard(Worker& worker, Shard& shard);
  void FlushOutput(Worker& worker);
  void AddToBacklog(Worker& worker, Shard& shard, const Inbox& inbox);
  void BeginExclusiveAccess(Shard& shard);
  void RunHostWork(Time time, bool ticks);

  TableClock clock_;
  int exclusive_depth_ = 0;
  uint64_t outdated_shards_ = 0;  // A bit for each.
  Instant exclusive_retry_time_ = Instant::min();
};

}  // namespace epochwall::datapath
