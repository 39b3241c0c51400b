#include "switch/io/lane_scheduler.h"

#include <algorithm>
#include <bit>

namespace epochwall::vswitch {
namespace {

// The least work for which a worker is woken, which itself takes about half as long.
constexpr Duration kMinShareTime = 50us;
// Packets that take less than this leave in GSO messages, which small shares would divide.
constexpr Duration kMaxBatchedPacketTime = 3us;
constexpr Duration kMinBatchedShareTime = 200us;
// A turn keeps other tenants waiting.
constexpr Duration kMaxTurnTime = 400us;
constexpr int64_t kMinTurnPacketCount = 64;
constexpr int64_t kMaxTurnPacketCount = 1024;
// Each of these wakes others in turn.
constexpr int64_t kMaxWakeCount = 2;
// Lets a queue of each link fill and empty without an allocation.
constexpr size_t kMaxUnusedSize = 2 * LaneQueue::kMaxResidentSize;

size_t GetMinShareSize(const LaneQueue& queue) {
  return (queue.packet_time() < kMaxBatchedPacketTime ? kMinBatchedShareTime : kMinShareTime) / queue.packet_time();
}

}  // namespace

LaneScheduler::LaneScheduler(std::vector<size_t> wake_order, std::function<void(size_t)> wake_worker)
    : wake_order_(std::move(wake_order)),
      wake_worker_(std::move(wake_worker)),
      idle_workers_((WorkerMask{1} << wake_order_.size()) - 1) {}

LaneScheduler::WorkerMask LaneScheduler::SelectIdleWorkers(int own_share_count, WorkerMask excluded_workers) {
  if ((idle_workers_ & ~excluded_workers) == 0) return 0;
  double share_count = 0;
  for (const QueuePointer& queue : queues_)
    share_count += static_cast<double>(queue->ready_packet_count()) / static_cast<double>(GetMinShareSize(*queue));
  const int64_t count =
      std::min(static_cast<int64_t>(share_count) - own_share_count - std::popcount(waking_workers_), kMaxWakeCount);
  WorkerMask selected = 0;
  for (const size_t index : wake_order_) {
    if (std::popcount(selected) >= count) break;
    selected |= WorkerMask{1} << index & idle_workers_ & ~excluded_workers;
  }
  idle_workers_ &= ~selected;
  waking_workers_ |= selected;
  return selected;
}

void LaneScheduler::WakeWorkers(WorkerMask workers) const {
  for (; workers != 0; workers &= workers - 1) wake_worker_(std::countr_zero(workers));
}

std::unique_ptr<LaneQueue::Batch> LaneScheduler::TakeUnusedBatch() {
  std::unique_ptr<LaneQueue::Batch> batch = std::move(unused_batches_.back());
  unused_batches_.pop_back();
  unused_size_ -= batch->packets.resident_size();
  return batch;
}

LaneScheduler::Barrier LaneScheduler::AddBatch(const QueuePointer& queue, TenantId account,
                                               std::unique_ptr<LaneQueue::Batch>& batch) {
  Barrier barrier;
  std::unique_lock lock(mutex_);
  if (queue->IsEmpty()) queues_.push_back(queue);
  queue->account = account;
  queue->AddBatch(std::exchange(batch, nullptr));
  if (queue->IsFull()) {
    const uint64_t finished_count = queue->finished_batch_count();
    barrier = {queue, finished_count + 1 + (queue->added_batch_count() - finished_count) / 8};
  }
  if (!unused_batches_.empty()) batch = TakeUnusedBatch();
  const WorkerMask workers = SelectIdleWorkers(1, WorkerMask{1} << queue->reader_index);
  lock.unlock();
  WakeWorkers(workers);
  if (!batch) batch = std::make_unique<LaneQueue::Batch>();
  return barrier;
}

bool LaneScheduler::TryPassBarrier(const Barrier& barrier) {
  LaneQueue* const queue = barrier.queue.get();
  if (queue == nullptr || queue->finished_batch_count() >= barrier.batch_count) return true;
  const std::lock_guard lock(mutex_);
  if (queue->finished_batch_count() >= barrier.batch_count) return true;
  queue->awaited_batch_count = std::min(queue->awaited_batch_count, barrier.batch_count);
  return false;
}

void LaneScheduler::ListReadyQueues(size_t worker_index, std::vector<ReadyQueue>& queues) {
  const WorkerMask worker = WorkerMask{1} << worker_index;
  const std::lock_guard lock(mutex_);
  waking_workers_ &= ~worker;
  idle_workers_ |= worker;
  for (const QueuePointer& queue : queues_) {
    if (queue->ready_packet_count() == 0) continue;
    queues.push_back({queue, queue->account});
    idle_workers_ &= ~worker;
  }
}

bool LaneScheduler::TakePackets(Instant now, LaneQueue& queue, LaneQueue::Claim& claim,
                                std::vector<datapath::Datagram>& datagrams) {
  const size_t old_part_count = claim.parts.size();
  std::unique_lock lock(mutex_);
  if (claim.lanes == 0) {
    claim.start_time = now;
    queue.ClaimLanes(claim, std::max(queue.unsent_packet_count() / wake_order_.size(), GetMinShareSize(queue)));
  }
  const bool has_more = queue.TakePackets(
      claim, std::clamp(kMaxTurnTime / queue.packet_time(), kMinTurnPacketCount, kMaxTurnPacketCount));
  const WorkerMask workers = SelectIdleWorkers(0, 0);
  lock.unlock();
  WakeWorkers(workers);
  for (const auto& part : std::span(claim.parts).subspan(old_part_count))
    datagrams.insert(datagrams.end(), part.datagrams.begin(), part.datagrams.end());
  return has_more;
}

void LaneScheduler::ReleaseLanes(Instant now, LaneQueue& queue, LaneQueue::Claim& claim) {
  LaneQueue::BatchList excess_batches;  // Freed after the lock is released.
  std::unique_lock lock(mutex_);
  const size_t old_count = unused_batches_.size();
  queue.ReleaseLanes(now, claim, unused_batches_);
  for (const auto& batch : std::span(unused_batches_).subspan(old_count))
    unused_size_ += batch->packets.resident_size();
  while (unused_size_ > kMaxUnusedSize) excess_batches.push_back(TakeUnusedBatch());
  if (queue.IsEmpty()) std::erase_if(queues_, [&](const QueuePointer& each) { return each.get() == &queue; });
  if (queue.finished_batch_count() < queue.awaited_batch_count) return;
  queue.awaited_batch_count = UINT64_MAX;
  lock.unlock();
  wake_worker_(queue.reader_index);
}

Instant LaneScheduler::GetMinTunnelArrivalTime() {
  const std::lock_guard lock(mutex_);
  Instant time = Instant::max();
  for (const QueuePointer& queue : queues_) {
    if (queue->is_tunnel && queue->account != TenantId{}) time = std::min(time, queue->GetMinArrivalTime());
  }
  return time;
}

void LaneScheduler::FreeUnusedBatches() {
  LaneQueue::BatchList batches;
  const std::lock_guard lock(mutex_);
  while (queues_.empty() && !unused_batches_.empty()) batches.push_back(TakeUnusedBatch());
}

}  // namespace epochwall::vswitch
