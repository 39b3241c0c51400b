// Orders the sends of different workers around packets that the datapath holds.
//
// Lanes keep a flow in order, but a held packet leaves its lane: whichever worker reads the awaited answer replays it.
// So a worker that holds or replays a packet takes a ticket under the shard's lock, and returns it once it has sent its
// output, which it does before it locks another shard. After each batch, a worker waits for the earlier tickets.
#pragma once

#include <atomic>
#include <vector>

#include "common/clock.h"

namespace epochwall::vswitch {

class SendOrder {
 public:
  // A worker that is paused for longer may be overtaken, and does not stop the others.
  static constexpr Duration kDefaultTimeout = 100ms;

  explicit SendOrder(size_t worker_count, Duration timeout = kDefaultTimeout)
      : timeout_(timeout), tickets_(worker_count) {}

  // Does nothing if the worker has one.
  void TakeTicket(size_t worker_index);
  // Returns true if the worker has a ticket itself.
  bool WaitForEarlierTickets(size_t worker_index);
  void ReturnTicket(size_t worker_index) { tickets_[worker_index] = kNoTicket; }

 private:
  static constexpr uint64_t kNoTicket = 0;

  const Duration timeout_;
  std::vector<std::atomic<uint64_t>> tickets_;
  std::atomic<uint64_t> last_ticket_ = kNoTicket;
};

}  // namespace epochwall::vswitch
