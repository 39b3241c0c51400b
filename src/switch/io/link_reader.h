// Watches and reads one link's sockets on the loop of the worker that is its reader.
#pragma once

#include <deque>
#include <optional>

#include "common/event_loop.h"
#include "switch/io/socket_group.h"

namespace epochwall::vswitch {

class LinkReader {
 public:
  // `on_readable` is not called again for a queue until Receive has emptied it.
  LinkReader(EventLoop& loop, SocketGroup& sockets, std::function<void(size_t queue_index)> on_readable);

  // Calls `on_readable` for the queues that are polled instead of watched.
  void PollQueues();
  // As SocketGroup::Receive.
  bool Receive(Instant now, size_t queue_index, std::vector<datapath::Datagram>& datagrams);
  // Must follow Receive before the loop waits.
  void UpdateWatchers(bool is_polling);

  // When Receive last emptied the queue.
  Instant GetEmptyTime(size_t queue_index) const { return watches_[queue_index].empty_time; }
  // The earliest such time of the queues that are known to hold tenants' packets.
  Instant GetMinArrivalTime() const;
  SocketGroup& sockets() const { return sockets_; }
  void ListHotMemory(PrefetchList& list) const;

 private:
  struct Watch {
    std::optional<ReadWatcher> watcher;  // Absent while the socket is polled, and suspended while `is_readable`.
    bool is_readable = false;
    Instant empty_time{};
    int remaining_poll_count = 0;
  };

  void MarkReadable(size_t queue_index);

  EventLoop& loop_;
  SocketGroup& sockets_;
  const std::function<void(size_t)> on_readable_;
  std::deque<Watch> watches_;  // One for each socket.
};

}  // namespace epochwall::vswitch
