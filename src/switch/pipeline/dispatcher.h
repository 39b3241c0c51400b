// Runs a datapath's shards on its workers.
//
// State is divided by port, because a port is the unit of replication: no format or protocol depends on the number of
// shards. Work is divided by whichever worker has read a packet, so no packet moves between cores. A worker verifies
// tags, sorts its batch by shard, and then takes each shard's lock once, starting with those that are free. It signs
// and sends without a lock, and so one VM's packets can keep several workers busy.
//
// The policy, the leases and the set of ports change only under exclusive access, between two batches of every worker.
// An epoch therefore takes effect on all workers at once. journal/switch-workers.md has the alternatives.
//
// Locks are taken in this order: the WorkerLock, one Context's mutex, the table's page mutexes.
#pragma once

#include "switch/pipeline/host_services.h"
#include "switch/pipeline/shard.h"
#include "switch/pipeline/table_clock.h"
#include "switch/pipeline/worker_lock.h"

namespace epochwall::datapath {

class Dispatcher final : private replica::Replicator::Listener {
 public:
  Dispatcher(const Config& config, const policy::Store& store, lease::LeaseSet& leases, conntrack::Storage& storage,
             Output& output, Time time);

  // `sort` is one of Worker's.
  void ProcessInput(size_t worker_index, Time time, std::span<const Datagram> input,
                    void (Worker::*sort)(std::span<const Datagram>));
  // Runs `work` with the lock of `host`, whose time stays as it is.
  template <typename Function>
  auto RunOnHost(size_t worker_index, Function work) {
    const auto shared_lock = lock.LockShared(worker_index);
    const std::lock_guard host_lock(host.context.mutex);
    host.context.worker = &workers[worker_index];
    return work();
  }

  // The rest are for worker 0's thread.
  void Tick(Time time);
  Instant GetNextDeadline();
  // Runs `work` with the lock of the port's shard, and does not stop the other workers.
  void RunOnShard(PortId port, Time time, absl::FunctionRef<void(Shard&)> work);
  void ListHotMemory(PrefetchList& list) const;
  void LockExclusive();
  void UnlockExclusive();
  // These three need exclusive access. FinishCall must follow whatever sends a packet or a message.
  void BeginCall(Time time);
  void RequestReplayOfAll();
  void FinishCall(Time time);

  Shard& GetShard(PortId port) { return shards[shared.table.GetShardIndex(port)]; }
  std::vector<const DropLog*> ListDropLogs() const;

  WorkerLock lock;
  std::deque<Worker> workers;
  SharedState shared;
  HostServices host;
  std::deque<Shard> shards;

 private:
  void HandleBinding(PortId id, replica::ReplicatedPort& port) override;
  void HandleUnbinding(PortId id) override;
  void HandleProgress(PortId id) override { GetShard(id).core.held.RequestReplay(id); }

  void UpdateProgress(Worker& worker, Time time);
  Shard& LockPendingShard(const Worker& worker);
  // Unlocks the shard.
  template <typename Function>
  void RunOnLockedShard(Worker& worker, Time time, Shard& shard, Function work);
  void PublishShard(Worker& worker, const Shard& shard);
  // These two may release `shared_lock` meanwhile. Worker 0 needs none.
  void FinishOrderedSend(Worker& worker, WorkerLock::SharedLock* shared_lock = nullptr);
  void ProcessInboxes(Worker& worker, Time time, WorkerLock::SharedLock* shared_lock = nullptr);
  void RunHostWork(Time time, bool ticks);

  TableClock clock_;
  std::vector<std::atomic<Instant>> shard_deadlines_;
};

}  // namespace epochwall::datapath
