#include "switch/pipeline/dispatcher.h"

#include <bit>

#include "common/chunks.h"

namespace epochwall::datapath {
namespace {

// Larger chunks take each lock less often, but keep an edit waiting for longer.
constexpr size_t kChunkSize = 512;

std::deque<Worker> MakeWorkers(const Config& config, Output& output) {
  std::deque<Worker> workers;
  const auto tunnel_state = std::make_shared<packet::TunnelState>();
  for (size_t index = 0; index < config.worker_count; ++index)
    workers.emplace_back(config, index, output.GetWorkerOutput(index), tunnel_state);
  return workers;
}

}  // namespace

Dispatcher::Dispatcher(const Config& config, const policy::Store& store, lease::LeaseSet& leases,
                       conntrack::Storage& storage, Output& output, Time time)
    : lock(config.worker_count),
      workers(MakeWorkers(config, output)),
      shared(config, {store, leases, storage, workers.front(), *this}, time),
      host(shared, config.host_id),
      clock_(time.now),
      shard_deadlines_(config.GetShardCount()) {
  for (size_t index = 0; index < config.GetShardCount(); ++index)
    shards.emplace_back(shared, index, config.max_entries);
}

void Dispatcher::HandleBinding(PortId id, replica::ReplicatedPort& port) {
  LocalPort& added = shared.ports.Add(id, port);
  shared.port_states.AttachState(added);
  shared.routes.StartAnnouncement(added);
}

void Dispatcher::HandleUnbinding(PortId id) {
  shared.routes.StopAnnouncement(id);
  shared.port_states.DetachState(*shared.ports.Find(id));
  shared.former_ports.Add(*shared.ports.Find(id));
  shared.ports.Erase(id);
}

void Dispatcher::UpdateProgress(Worker& worker, Time time) {
  Relaxed<Epoch>& max_applied_epoch = shared.pages.progress().max_applied_epoch;
  if (max_applied_epoch < host.context.GetAppliedEpoch()) max_applied_epoch = host.context.GetAppliedEpoch();
  if (!clock_.IsUpdateDue(time.now)) return;
  const std::lock_guard host_lock(host.context.mutex);
  host.context.BeginCall(worker, time);
  clock_.Update(host.context);
}

Shard& Dispatcher::LockPendingShard(const Worker& worker) {
  for (int spin_count = 0; spin_count < AdaptiveMutex::kMaxSpinCount; ++spin_count) {
    for (uint64_t pending = worker.pending_shards; pending != 0; pending &= pending - 1) {
      const size_t index = std::countr_zero(pending);
      if (shared.contexts[index].mutex.try_lock()) return shards[index];
    }
    _mm_pause();
  }
  const size_t index = std::countr_zero(worker.pending_shards);
  shared.contexts[index].mutex.lock();
  return shards[index];
}

template <typename Function>
void Dispatcher::RunOnLockedShard(Worker& worker, Time time, Shard& shard, Function work) {
  {
    const std::lock_guard shard_lock(shard.core.context.mutex, std::adopt_lock);
    shard.core.context.BeginCall(worker, time);
    const size_t local_packet_count = worker.GetLocalPacketCount();
    work();
    shard.FinishCall();
    if (worker.output.HasOrderedSend()) [[unlikely]] {
      worker.RemoveLocalPackets(local_packet_count, [&](const packet::TunnelDatagram& datagram) {
        GetShard(datagram.header.destination_port).ordered_inbox.AddPacket(datagram);
      });
    }
    PublishShard(worker, shard);
  }
  worker.SealPackets();
}

void Dispatcher::PublishShard(Worker& worker, const Shard& shard) {
  const size_t index = shard.core.context.shard_index;
  shared.table.PublishUsage(index);
  worker.host_inbox.needs_plan |= shared.replicator.TakePlanRequest(index);
  const Instant deadline = shard.GetNextDeadline();
  if (shard_deadlines_[index].load(std::memory_order_relaxed) != deadline) shard_deadlines_[index] = deadline;
  worker.deadline = std::min(worker.deadline, deadline);
}

// Otherwise the worker's next replay would keep its place in the order of sends, ahead of other workers' earlier
// replays.
void Dispatcher::FinishOrderedSend(Worker& worker, WorkerLock::SharedLock* shared_lock) {
  if (!worker.output.HasOrderedSend() || (&worker == &workers.front() && lock.IsExclusive())) [[likely]]
    return;
  if (shared_lock != nullptr) *shared_lock = {};
  worker.output.FinishOrderedSend();
  if (shared_lock != nullptr) *shared_lock = lock.LockShared(worker.index);
}

// A packet between two ports of this host adds to another shard's inbox.
void Dispatcher::ProcessInboxes(Worker& worker, Time time, WorkerLock::SharedLock* shared_lock) {
  while (worker.pending_shards != 0) {
    FinishOrderedSend(worker, shared_lock);
    Shard& shard = LockPendingShard(worker);
    const size_t index = shard.core.context.shard_index;
    worker.pending_shards &= ~(uint64_t{1} << index);
    RunOnLockedShard(worker, time, shard, [&] {
      shard.ProcessInbox(worker.inboxes[index]);
      // Worker 0 alone could not expire as many entries as all of them create. Helping it sooner would delay packets.
      if (&worker != &workers.front() && shard.sweeper.IsOverdue()) shard.Tick();
    });
  }
  if (!worker.host_inbox.IsEmpty()) {
    const std::lock_guard host_lock(host.context.mutex);
    host.context.BeginCall(worker, time);
    host.ProcessInbox(worker.host_inbox);
    worker.deadline = std::min(worker.deadline, host.GetNextDeadline());
  }
  worker.ReleaseLocalCopies();
}

void Dispatcher::ProcessInput(size_t worker_index, Time time, std::span<const Datagram> input,
                              void (Worker::*sort)(std::span<const Datagram>)) {
  Worker& worker = workers[worker_index];
  ForEachChunk(input, kChunkSize, [&](std::span<const Datagram> chunk) {
    WorkerLock::SharedLock shared_lock = lock.LockShared(worker_index);
    UpdateProgress(worker, time);
    worker.codec.AdvanceTime(time.now);
    (worker.*sort)(chunk);
    ProcessInboxes(worker, time, &shared_lock);
  });
  if (worker_index == 0 && host.HasDeferredMessages()) RunHostWork(time, /*ticks=*/false);
}

void Dispatcher::RunOnShard(PortId port, Time time, absl::FunctionRef<void(Shard&)> work) {
  Shard& shard = GetShard(port);
  FinishOrderedSend(workers.front());
  shard.core.context.mutex.lock();
  RunOnLockedShard(workers.front(), time, shard, [&] { work(shard); });
  ProcessInboxes(workers.front(), time);
}

void Dispatcher::RunHostWork(Time time, bool ticks) {
  LockExclusive();
  BeginCall(time);
  if (host.HandleDeferredMessages()) RequestReplayOfAll();
  if (ticks) host.Tick();
  FinishCall(time);
  UnlockExclusive();
}

void Dispatcher::Tick(Time time) {
  Worker& worker = workers.front();
  UpdateProgress(worker, time);
  if (RunOnHost(0, [&] { return host.GetNextDeadline() <= std::max(time.now, host.context.now); }))
    RunHostWork(time, /*ticks=*/true);
  for (Shard& shard : shards) {
    if (shard_deadlines_[shard.core.context.shard_index].load() > time.now) continue;
    FinishOrderedSend(worker);
    shard.core.context.mutex.lock();
    RunOnLockedShard(worker, time, shard, [&] { shard.Tick(); });
  }
  ProcessInboxes(worker, time);
}

Instant Dispatcher::GetNextDeadline() {
  Instant deadline = RunOnHost(0, [&] { return host.GetNextDeadline(); });
  for (const std::atomic<Instant>& shard_deadline : shard_deadlines_)
    deadline = std::min(deadline, shard_deadline.load());
  return deadline;
}

// A wake-up uses few of several shards, and other workers may be changing them.
void Dispatcher::ListHotMemory(PrefetchList& list) const {
  list.AddObjects(lock, workers, shared.pages, shared.contexts, shared.pages.progress());
  list.AddMembers(shards, shard_deadlines_);
  list.AddBuffers(shard_deadlines_);
  workers.front().ListHotMemory(list);
  if (shards.size() > 1 || workers.size() > 1) return;
  for (const Context& context : shared.contexts) {
    list.AddMembers(static_cast<const replica::Resources&>(context), context.now);
    list.AddMembers(context.shard_index, context.counters);
  }
  shards.front().ListHotMemory(list);
  shared.table.ListHotMemory(list);
  shared.replicator.ListHotMemory(list);
  host.ListHotMemory(list);
  list.AddObjects(shared.routes);
}

void Dispatcher::LockExclusive() {
  FinishOrderedSend(workers.front());
  lock.LockExclusive();
  for (Context& context : shared.contexts) context.worker = &workers.front();
}

void Dispatcher::UnlockExclusive() {
  Worker& worker = workers.front();
  for (const Shard& shard : shards) PublishShard(worker, shard);
  if (std::exchange(worker.host_inbox.needs_plan, false)) shared.replicator.planner().RequestPlan();
  lock.UnlockExclusive();
}

void Dispatcher::BeginCall(Time time) {
  UpdateProgress(workers.front(), time);
  for (Context& context : shared.contexts) context.BeginCall(workers.front(), time);
}

void Dispatcher::RequestReplayOfAll() {
  for (Shard& shard : shards) shard.core.held.RequestReplayOfAll();
}

std::vector<const DropLog*> Dispatcher::ListDropLogs() const {
  std::vector<const DropLog*> logs{&host.drops};
  for (const Shard& shard : shards) logs.push_back(&shard.core.drops);
  return logs;
}

void Dispatcher::FinishCall(Time time) {
  for (Shard& shard : shards) shard.FinishCall();
  host.context.outbox.Flush();
  workers.front().SealPackets();
  ProcessInboxes(workers.front(), time);
}

}  // namespace epochwall::datapath
