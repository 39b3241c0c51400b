// Divides the LaneQueues' packets among the workers, and wakes as many as the waiting work is worth.
//
// Its lock is taken once to add a batch, once for each turn of a worker, and once to release that turn's lanes.
#pragma once

#include <functional>

#include "common/adaptive_mutex.h"
#include "switch/io/lane_queue.h"

namespace epochwall::vswitch {

class LaneScheduler {
 public:
  using QueuePointer = std::shared_ptr<LaneQueue>;
  // Is passed once `batch_count` of the queue's batches have finished, or at once without a queue.
  struct Barrier {
    QueuePointer queue;
    uint64_t batch_count = 0;
  };
  struct ReadyQueue {
    QueuePointer queue;
    TenantId account{};
  };

  // `wake_order` has each worker's index, the preferred first. A worker that `wake_worker` names must call
  // ListReadyQueues soon.
  LaneScheduler(std::vector<size_t> wake_order, std::function<void(size_t worker_index)> wake_worker);

  // These two are for the queue's reader. The first replaces `batch` by an unused one, and returns what the next batch
  // must wait for. If the second returns false, the reader is woken when that changes.
  Barrier AddBatch(const QueuePointer& queue, TenantId account, std::unique_ptr<LaneQueue::Batch>& batch);
  bool TryPassBarrier(const Barrier& barrier);

  // Appends the queues that have unclaimed packets. If there is none, the worker counts as idle.
  void ListReadyQueues(size_t worker_index, std::vector<ReadyQueue>& queues);
  // Claims a share of the lanes unless `claim` has some, and appends a turn's packets, which are valid until
  // ReleaseLanes. Returns true if those lanes hold more.
  bool TakePackets(Instant now, LaneQueue& queue, LaneQueue::Claim& claim, std::vector<datapath::Datagram>& datagrams);
  void ReleaseLanes(Instant now, LaneQueue& queue, LaneQueue::Claim& claim);

  // No unfinished tunnel datagram arrived earlier.
  Instant GetMinTunnelArrivalTime();
  void FreeUnusedBatches();

 private:
  using WorkerMask = uint64_t;

  // Of the waiting work, the caller does `own_share_count` shares.
  WorkerMask SelectIdleWorkers(int own_share_count, WorkerMask excluded_workers);
  void WakeWorkers(WorkerMask workers) const;
  std::unique_ptr<LaneQueue::Batch> TakeUnusedBatch();

  const std::vector<size_t> wake_order_;
  const std::function<void(size_t)> wake_worker_;
  AdaptiveMutex mutex_;
  std::vector<QueuePointer> queues_;  // Those that are not empty.
  WorkerMask idle_workers_ = 0;
  WorkerMask waking_workers_ = 0;
  LaneQueue::BatchList unused_batches_;
  size_t unused_size_ = 0;  // Their resident size.
};

}  // namespace epochwall::vswitch
