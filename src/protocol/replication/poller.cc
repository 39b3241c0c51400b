#include "protocol/replication/poller.h"

#include <utility>

namespace epochwall::replication {

void Poller::RequestPoll() {
  if (std::exchange(is_posted_, true)) return;
  loop_.Post([this, lifetime = std::weak_ptr(lifetime_)] {
    if (lifetime.expired()) return;
    is_posted_ = false;
    Poll();
  });
}

void Poller::Poll() {
  const Instant now = BootClock::now();
  const Instant deadline = poll_(now);
  if (deadline <= now) return RequestPoll();
  if (deadline == deadline_) return;
  deadline_ = deadline;
  timer_.StartAt(deadline, [this] {
    deadline_ = Instant::max();
    RequestPoll();
  });
}

}  // namespace epochwall::replication
