// A single-threaded event loop over Boost.Asio. The interface hides Asio, which is slow to compile.
// Objects that take an EventLoop are used only on its thread and must not outlive it.
#pragma once

#include <functional>
#include <memory>

#include "common/clock.h"

namespace boost::asio {
class io_context;
}

namespace epochwall {

class EventLoop {
 public:
  EventLoop();
  ~EventLoop();

  // Runs handlers until Stop.
  void Run();
  // Runs handlers until `is_done` returns true, and returns false if `timeout` passes first.
  bool RunUntil(const std::function<bool()>& is_done, Duration timeout);
  void RunFor(Duration duration);
  // Runs the handlers that are ready, without blocking.
  void Poll();
  // Stop and Post are thread-safe.
  void Stop();
  void Post(std::function<void()> handler);
  // Calls `handler` on the loop each time the process receives the signal.
  void HandleSignal(int signal_number, std::function<void()> handler);

  boost::asio::io_context& context();

 private:
  struct State;
  std::unique_ptr<State> state_;
};

// After Cancel, another Start or destruction, the earlier handler is never called.
class Timer {
 public:
  explicit Timer(EventLoop& loop);
  ~Timer();

  void StartAt(Instant deadline, std::function<void()> handler);
  void StartAfter(Duration delay, std::function<void()> handler);
  // Each period calls a fresh copy of `handler`, so its captures cannot carry state.
  void StartPeriodic(Duration period, std::function<void()> handler);
  void Cancel();

 private:
  struct State;
  std::shared_ptr<State> state_;
};

// Calls `handler` whenever `descriptor` is readable (level-triggered), until destroyed. Does not own `descriptor`.
class ReadWatcher {
 public:
  ReadWatcher(EventLoop& loop, int descriptor, std::function<void()> handler);
  ~ReadWatcher();

  // For a handler that leaves the reading to later: it is not called again until Resume. Call it only in the handler.
  void Suspend();
  void Resume();

 private:
  struct State;
  std::shared_ptr<State> state_;
};

}  // namespace epochwall
