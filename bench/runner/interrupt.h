// Turns SIGINT, SIGTERM and SIGHUP into an exception at the next wait, so that destructors undo faults and stop the
// cluster.
#pragma once

#include <functional>
#include <stop_token>

#include "common/event_loop.h"

namespace epochwall::bench {

void CatchInterrupts();
// Throws CommandError if a signal has arrived.
void CheckInterrupt();
// As EventLoop::RunUntil, but checks for an interrupt several times a second.
bool WaitUntil(EventLoop& loop, const std::function<bool()>& is_done, Duration timeout);
// For other threads. Returns false if it was cut short by `stop_token`.
bool SleepUntil(Instant time, const std::stop_token& stop_token);

}  // namespace epochwall::bench
