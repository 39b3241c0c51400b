#include "switch/pipeline/dispatcher.h"

#include <immintrin.h>

#include <bit>

#include "common/chunks.h"

namespace epochwall::datapath {
namespace {

// Larger chunks take each lock less often, but hold it for longer.
constexpr size_t kChunkSize = 512;
// About 0.05 ms of trying all pending shards, before a worker waits for one.
constexpr int kMaxSpinCount = 2000;
// For counts. The control thread wakes this often for each busy worker at most.
constexpr Duration kReportDelay = 10ms;

}  // namespace

void Dispatcher::ProcessInput(size_t worker_index, Time time, std::span<const Datagram> input,
                              void (Worker::*sort)(std::span<const Datagram>)) {
  Worker& worker = workers[worker_index];
  worker.BeginCall(time);
  if (worker_index == 0) BeginCall(time);
  ForEachChunk(input, kChunkSize, [&](std::span<const Datagram> chunk) {
    (worker.*sort)(chunk);
    ProcessInboxes(worker, time);
  });
  if (worker_index == 0 && host.HasUrgentWork()) RunHostWork(time, /*ticks=*/false);
}

// A packet between two ports of this host adds to another shard's inbox.
void Dispatcher::ProcessInboxes(Worker& worker, Time time) {
  while (worker.pending_shards != 0) {
    const auto [shard, is_locked] = LockPendingShard(worker);
    worker.pending_shards &= ~shard->GetBit();
    Inbox& inbox = worker.inboxes[shard->index()];
    if (is_locked && EnterShard(worker, *shard, time)) [[likely]] {
      shard->ProcessInbox(inbox);
      // The control thread alone could not expire as many entries as all workers create.
      if (worker.index != 0 && shard->sweeper.IsOverdue()) shard->Tick();
      LeaveShard(worker, *shard);
    } else {
      if (is_locked) LeaveShard(worker, *shard);
      FlushOutput(worker);
      AddToBacklog(worker, *shard, inbox);
      inbox.Clear();
      worker.deadline = std::min(worker.deadline, time.now + kStallRetryInterval);
    }
  }
  if (!worker.host_inbox.IsEmpty()) ReportToHost(worker);
  worker.ReleaseLocalCopies();
}

std::pair<Shard*, bool> Dispatcher::LockPendingShard(const Worker& worker) {
  Shard& first = shards[std::countr_zero(worker.pending_shards)];
  if (HasExclusiveAccess(worker)) return {&first, true};
  for (int spin_count = 0; spin_count < kMaxSpinCount; ++spin_count) {
    for (uint64_t pending = worker.pending_shards; pending != 0; pending &= pending - 1) {
      Shard& shard = shards[std::countr_zero(pending)];
      if (shard.lock.TryLock()) return {&shard, true};
      if (shard.lock.IsStalled()) return {&shard, false};
    }
    _mm_pause();
  }
  return {&first, first.lock.LockUnlessStalled()};
}

bool Dispatcher::EnterShard(Worker& worker, Shard& shard, Time time) {
  shard.core.context.BeginCall(worker, time);
  shard.AdoptSnapshots();
  if (shard.backlog.IsEmpty()) [[likely]]
    return true;
  shard.backlog.CollectChunks();
  // After a pause at any point here, at most one chunk is judged under a policy whose lease has expired.
  while (!shard.lock.IsBlocked()) {
    const std::unique_ptr<ShardBacklog::Chunk> chunk = shard.backlog.TakeChunk();
    if (!chunk) return true;
    if (chunk->time.now > shard.core.context.now) shard.core.context.BeginCall(worker, chunk->time);
    shard.AdoptSnapshots();
    shard.ProcessInbox(chunk->inbox);
    shard.backlog.FinishChunk(*chunk);
    FlushOutput(worker);
    shard.lock.ReportProgress();
  }
  return false;
}

void Dispatcher::LeaveShard(Worker& worker, Shard& shard) {
  shard.FinishCall();
  if (worker.needs_flush_under_lock) FlushOutput(worker);
  PublishShard(worker, shard);
  if (!HasExclusiveAccess(worker)) shard.lock.Unlock();
  if (!shard.backlog.IsEmpty()) worker.pending_shards |= shard.GetBit();
  worker.EncryptPackets();
}

void Dispatcher::PublishShard(Worker& worker, Shard& shard) {
  shared.table.PublishUsage(shard.index());
  worker.host_inbox.needs_plan |= shared.replicator.TakePlanRequest(shard.index());
  worker.deadline = std::min(worker.deadline, shard.PublishDeadline());
}

// Afterwards the worker has no packet that has passed its source's shard, so none can be overtaken.
void Dispatcher::FlushOutput(Worker& worker) {
  worker.needs_flush_under_lock = false;
  if (workers.size() == 1) return;
  worker.EncryptPackets();
  worker.output.SendReserved();
  for (uint64_t pending = worker.pending_shards; pending != 0; pending &= pending - 1) {
    Inbox& inbox = worker.inboxes[std::countr_zero(pending)];
    if (inbox.local_packet_count == 0) continue;
    const auto first_local = inbox.datagrams.end() - static_cast<ptrdiff_t>(std::exchange(inbox.local_packet_count, 0));
    AddToBacklog(worker, shards[std::countr_zero(pending)],
                 {.messages = std::exchange(inbox.messages, {}), .datagrams = {first_local, inbox.datagrams.end()}});
    inbox.datagrams.erase(first_local, inbox.datagrams.end());
  }
}

void Dispatcher::AddToBacklog(Worker& worker, Shard& shard, const Inbox& inbox) {
  shard.backlog.AddInbox(inbox, worker.host_inbox.time, [&](PortId source_port, PortId destination_port) {
    worker.host_inbox.drops.push_back(
        {{.reason = DropReason::kReceiveOverflow, .source_port = source_port, .destination_port = destination_port}});
  });
}

void Dispatcher::ReportToHost(Worker& worker) {
  HostInbox& inbox = worker.host_inbox;
  if (worker.index == 0) return host.ProcessInbox(inbox);
  const Instant deadline = inbox.time.now + (inbox.IsUrgent() ? Duration() : kReportDelay);
  worker.is_reporting = true;
  std::unique_ptr<HostInbox> report = worker.report.TakeValue();
  if (!report) report = std::make_unique<HostInbox>();
  report->AppendInbox(inbox);
  worker.report.PutValue(std::move(report));
  worker.is_reporting.store(false, std::memory_order_release);
  if (deadline < worker.report_deadline.load()) worker.report_deadline = deadline;
  worker.deadline = std::min(worker.deadline, deadline);
  inbox.Clear();
}

bool Dispatcher::TryReadShard(Shard& shard, absl::FunctionRef<void()> read) {
  if (!shard.lock.LockUnlessStalled()) return false;
  shard.AdoptSnapshots();
  read();
  shard.lock.Unlock();
  return true;
}

}  // namespace epochwall::datapath
