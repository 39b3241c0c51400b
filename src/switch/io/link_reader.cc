#include "switch/io/link_reader.h"

namespace epochwall::vswitch {

void LinkReader::SetAssignment(const Assignment& assignment) {
  context_.directory = assignment.directory;
  all_queues_ = assignment.all_queues;
  std::vector<std::unique_ptr<ReadWatcher>> old_watchers(watches_.size());
  for (size_t index = 0; index < watches_.size(); ++index) old_watchers[index] = std::move(watches_[index].watcher);
  for (ReceiveQueue* queue : assignment.queues) {
    watches_.resize(std::max<size_t>(watches_.size(), queue->index + 1));
    old_watchers.resize(watches_.size());
    Watch& watch = watches_[queue->index] = {queue, std::move(old_watchers[queue->index])};
    // So that a new switch does not take the queue's next datagrams for a backlog from before its start.
    queue->progress.HasReadUntil(queue->socket, BootClock::now() - datapath::kMaxInputSkew);
    if (watch.watcher) continue;
    watch.watcher = std::make_unique<ReadWatcher>(loop_, queue->socket.get(), [this, queue] {
      watches_[queue->index].watcher->Suspend();
      on_readable_(*queue);
    });
  }
  for (const QueueSplit& split : assignment.new_splits) {
    split.source->StartDrain();
    watches_[split.target->index].watcher->Suspend();
    splits_.push_back(split);
  }
  FinishSplits();
}

void LinkReader::ReleaseQueue(size_t queue_index) {
  if (queue_index < watches_.size()) watches_[queue_index] = {};
}

void LinkReader::FinishSplits() {
  std::erase_if(splits_, [&](const QueueSplit& split) {
    if (split.source->IsDraining()) return false;
    if (const auto& watcher = watches_[split.target->index].watcher) watcher->Resume();
    return true;
  });
}

bool LinkReader::Receive(Instant now, size_t queue_index, std::vector<datapath::Datagram>& datagrams) {
  const Watch& watch = watches_[queue_index];
  if (watch.queue == nullptr) return false;
  const bool has_more = watch.queue->Receive(now, context_, datagrams);
  message_count_ += context_.receiver.message_count();
  if (!has_more && watch.watcher) watch.watcher->Resume();
  if (!splits_.empty()) FinishSplits();
  if (!has_more && watch.queue->is_buffer_limited()) RestoreIdleBuffers();
  return has_more;
}

bool LinkReader::HasReadUntil(uint64_t owner, TenantId tenant, Instant time) const {
  if (!all_queues_) return false;
  const auto found = all_queues_->owner_queues.find(owner);
  const auto& queues = found != all_queues_->owner_queues.end() ? found->second : all_queues_->unowned_queues;
  return std::ranges::all_of(queues, [&](const ReceiveQueue* queue) {
    const TenantId account = queue->account;
    return (account != tenant && account != kSharedAccount) || queue->progress.HasReadUntil(queue->socket, time);
  });
}

void LinkReader::RestoreIdleBuffers() {
  const Instant now = BootClock::now();
  for (const Watch& watch : watches_) {
    if (watch.queue == nullptr || !watch.queue->is_buffer_limited()) continue;
    watch.queue->RestoreBufferIfIdle(now);
    restore_timer_.StartAt(now + OverloadControl::kMaxReadInterval, [this] { RestoreIdleBuffers(); });
  }
}

void LinkReader::ListHotMemory(PrefetchList& list) const {
  list.AddMembers(on_readable_, message_count_);
  context_.receiver.ListHotMemory(list);
}

}  // namespace epochwall::vswitch
