// Watches and reads one worker's sockets of one link.
#pragma once

#include <optional>

#include "common/event_loop.h"
#include "switch/io/receive_queue.h"

namespace epochwall::vswitch {

class LinkReader {
 public:
  // Some flows of `source` now arrive in `target`, which is not read until `source` has been drained.
  struct QueueSplit {
    ReceiveQueue* source = nullptr;
    ReceiveQueue* target = nullptr;
  };
  // Where the datagrams of each owner (socket_group.h) may wait, whichever worker reads them.
  struct QueueDirectory {
    absl::flat_hash_map<uint64_t, std::vector<const ReceiveQueue*>> owner_queues;
    std::vector<const ReceiveQueue*> unowned_queues;  // For any other owner.
  };
  struct Assignment {
    std::vector<ReceiveQueue*> queues;
    std::shared_ptr<const TenantDirectory> directory;
    std::vector<QueueSplit> new_splits;
    std::shared_ptr<const QueueDirectory> all_queues;
  };

  // `on_readable` is not called again for a queue until Receive has emptied it.
  LinkReader(EventLoop& loop, const UdpReceiver::Buffers& buffers, std::function<void(const ReceiveQueue&)> on_readable,
             ReceiveQueue::OverflowHandler on_overflow, ReceiveQueue::FloodHandler on_flood,
             std::atomic<bool>* has_overflowed = nullptr)
      : loop_(loop),
        on_readable_(std::move(on_readable)),
        context_{UdpReceiver(buffers), std::move(on_overflow), std::move(on_flood), has_overflowed} {}

  // A queue that is no longer assigned is still read until it is empty.
  void SetAssignment(const Assignment& assignment);
  // The queue is not read again, even if it has been reported as readable.
  void ReleaseQueue(size_t queue_index);
  // As ReceiveQueue::Receive.
  bool Receive(Instant now, size_t queue_index, std::vector<datapath::Datagram>& datagrams);
  ReceiveQueue& GetQueue(size_t queue_index) const { return *watches_[queue_index].queue; }
  // Whether all workers have processed the datagrams of `tenant` at `owner` that arrived before `time`.
  bool HasReadUntil(uint64_t owner, TenantId tenant, Instant time) const;
  // Read since the last call. A GRO message counts once.
  size_t TakeMessageCount() { return std::exchange(message_count_, 0); }
  void ListHotMemory(PrefetchList& list) const;

 private:
  struct Watch {
    ReceiveQueue* queue = nullptr;
    std::unique_ptr<ReadWatcher> watcher;  // Suspended from `on_readable` until the queue is empty.
  };

  void FinishSplits();
  void RestoreIdleBuffers();

  EventLoop& loop_;
  const std::function<void(const ReceiveQueue&)> on_readable_;
  std::vector<Watch> watches_;      // By the queue's index.
  std::vector<QueueSplit> splits_;  // The watchers of their targets are suspended.
  std::shared_ptr<const QueueDirectory> all_queues_;
  Timer restore_timer_{loop_};
  size_t message_count_ = 0;
  ReceiveQueue::ReadContext context_;
};

}  // namespace epochwall::vswitch
