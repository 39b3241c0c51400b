// Calls a sans-I/O component's Poll on an event loop: on request, and at the time that the last call returned.
#pragma once

#include <functional>
#include <memory>

#include "common/event_loop.h"

namespace epochwall::replication {

class Poller {
 public:
  Poller(EventLoop& loop, std::function<Instant(Instant now)> poll)
      : loop_(loop), poll_(std::move(poll)), timer_(loop) {}

  // Polls after the events that are ready, so one call serves them all.
  void RequestPoll();

 private:
  void Poll();

  EventLoop& loop_;
  std::function<Instant(Instant)> poll_;
  Timer timer_;
  Instant deadline_ = Instant::max();
  bool is_posted_ = false;
  std::shared_ptr<bool> lifetime_ = std::make_shared<bool>();  // A posted poll does nothing once it is gone.
};

}  // namespace epochwall::replication
