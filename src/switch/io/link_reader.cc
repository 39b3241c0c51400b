#include "switch/io/link_reader.h"

namespace epochwall::vswitch {
namespace {

// While the shared socket is polled, any other is too, until it has been empty this often.
constexpr int kMaxEmptyPollCount = 16;

}  // namespace

LinkReader::LinkReader(EventLoop& loop, SocketGroup& sockets, std::function<void(size_t)> on_readable)
    : loop_(loop), sockets_(sockets), on_readable_(std::move(on_readable)) {
  UpdateWatchers(/*is_polling=*/false);
}

void LinkReader::MarkReadable(size_t queue_index) {
  if (!std::exchange(watches_[queue_index].is_readable, true)) on_readable_(queue_index);
}

void LinkReader::PollQueues() {
  for (size_t index = 0; index < watches_.size(); ++index) {
    if (!watches_[index].watcher) MarkReadable(index);
  }
}

bool LinkReader::Receive(Instant now, size_t queue_index, std::vector<datapath::Datagram>& datagrams) {
  Watch& watch = watches_[queue_index];
  watch.is_readable = sockets_.Receive(now, queue_index, datagrams);
  if (!watch.is_readable) watch.empty_time = now;
  watch.remaining_poll_count = datagrams.empty() ? std::max(watch.remaining_poll_count - 1, 0) : kMaxEmptyPollCount;
  return watch.is_readable;
}

// A suspended watcher would still wake the thread for each datagram.
void LinkReader::UpdateWatchers(bool is_polling) {
  while (watches_.size() < sockets_.queue_count()) watches_.emplace_back();
  for (size_t index = 0; index < watches_.size(); ++index) {
    Watch& watch = watches_[index];
    if (is_polling && (index == kSharedQueueIndex || watch.remaining_poll_count > 0)) {
      watch.watcher.reset();
    } else if (!watch.watcher) {
      watch.watcher.emplace(loop_, sockets_.GetSocket(index).get(), [this, &watch, index] {
        watch.watcher->Suspend();
        MarkReadable(index);
      });
    } else if (!watch.is_readable) {
      watch.watcher->Resume();
    }
  }
}

Instant LinkReader::GetMinArrivalTime() const {
  Instant time = Instant::max();
  for (size_t index = 0; index < watches_.size(); ++index) {
    const Watch& watch = watches_[index];
    if (watch.is_readable && sockets_.GetAccount(index) != kPeerMessageAccount) time = std::min(time, watch.empty_time);
  }
  return time;
}

void LinkReader::ListHotMemory(PrefetchList& list) const {
  const Watch& watch = watches_[kSharedQueueIndex];
  if (watch.watcher) watch.watcher->ListHotMemory(list);
  list.AddObjects(watch, *this, sockets_);
  sockets_.ListHotMemory(list);
}

}  // namespace epochwall::vswitch
