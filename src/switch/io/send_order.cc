#include "switch/io/send_order.h"

#include <thread>

namespace epochwall::vswitch {

void SendOrder::TakeTicket(size_t worker_index) {
  if (tickets_[worker_index] == kNoTicket) tickets_[worker_index] = ++last_ticket_;
}

bool SendOrder::WaitForEarlierTickets(size_t worker_index) {
  const uint64_t own_ticket = tickets_[worker_index];
  for (std::atomic<uint64_t>& other : tickets_) {
    uint64_t ticket = other;
    if (ticket == kNoTicket || (own_ticket != kNoTicket && ticket >= own_ticket)) continue;
    for (const Instant deadline = BootClock::now() + timeout_; other == ticket && BootClock::now() < deadline;)
      std::this_thread::yield();
    other.compare_exchange_strong(ticket, kNoTicket);  // After a timeout, nobody waits for it again.
  }
  return own_ticket != kNoTicket;
}

}  // namespace epochwall::vswitch
