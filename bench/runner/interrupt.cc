#include "bench/runner/interrupt.h"

#include <atomic>
#include <condition_variable>
#include <csignal>

#include "common/command_error.h"

namespace epochwall::bench {
namespace {

constexpr Duration kCheckInterval = 100ms;

std::atomic<bool> is_interrupted = false;

}  // namespace

void CatchInterrupts() {
  std::signal(SIGPIPE, SIG_IGN);
  for (const int signal_number : {SIGINT, SIGTERM, SIGHUP}) {
    std::signal(signal_number, [](int) { is_interrupted = true; });
  }
}

void CheckInterrupt() {
  if (is_interrupted) throw CommandError(ExitCode::kFailure, "interrupted");
}

bool WaitUntil(EventLoop& loop, const std::function<bool()>& is_done, Duration timeout) {
  const Instant deadline = BootClock::now() + timeout;
  for (Duration remaining = timeout; remaining > 0s; remaining = deadline - BootClock::now()) {
    CheckInterrupt();
    if (loop.RunUntil(is_done, std::min(remaining, kCheckInterval))) return true;
  }
  return is_done();
}

bool SleepUntil(Instant time, const std::stop_token& stop_token) {
  std::mutex mutex;
  std::unique_lock lock(mutex);
  std::condition_variable_any().wait_for(lock, stop_token, time - BootClock::now(), [] { return false; });
  return !stop_token.stop_requested();
}

}  // namespace epochwall::bench
