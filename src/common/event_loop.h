// A single-threaded event loop over epoll. A switch wakes with cold caches for a packet or two, so the loop takes no
// lock, allocates nothing and makes one system call a turn, or two if the earliest timer changed. See
// journal/wake-ups.md.
//
// A turn runs the handlers of ready descriptors, then of due timers, then the posted ones, and then DeferredTasks.
// Objects that take an EventLoop are used only on its thread and must not outlive it.
#pragma once

#include <sys/epoll.h>

#include <cstdint>
#include <functional>
#include <memory>

#include "common/clock.h"
#include "common/prefetch_list.h"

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
  // Stop, Post and Dispatch are thread-safe.
  void Stop();
  void Post(std::function<void()> handler);
  // As Post, but one of this loop's handlers calls `handler` at once.
  void Dispatch(std::function<void()> handler);
  // Calls `handler` on the loop each time the process receives the signal.
  void HandleSignal(int signal_number, std::function<void()> handler);
  // Whether the process has ever received a signal that has a handler, which may not have run yet.
  static bool WasSignalReceived(int signal_number);
  // While a timer is due by `end_time`, input wakes the loop only for watchers with EPOLLPRI. Other input accumulates.
  void CoalesceInputUntil(Instant end_time);
  // The loop prefetches `list`, and its own state, whenever it has waited.
  void SetWakeupPrefetch(PrefetchList list);

 private:
  friend class Timer;
  friend class DescriptorWatcher;
  friend class DeferredTask;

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
  friend class EventLoop;

  struct State;
  std::unique_ptr<State> state_;
};

// Calls `handler` with the epoll events of `descriptor`, until destroyed. `descriptor` must stay open until then.
class DescriptorWatcher {
 public:
  DescriptorWatcher(EventLoop& loop, int descriptor, uint32_t epoll_events, std::function<void(uint32_t)> handler);
  DescriptorWatcher(const DescriptorWatcher&) = delete;
  ~DescriptorWatcher();

  // For a level-triggered handler that leaves its work to later: it is not called again until Resume.
  void Suspend();
  void Resume();
  void ListHotMemory(PrefetchList& list) const;

 private:
  friend class EventLoop;

  struct State;
  std::shared_ptr<State> state_;
};

// Calls `handler` whenever `descriptor` is readable (level-triggered).
class ReadWatcher : public DescriptorWatcher {
 public:
  template <typename Handler>
  ReadWatcher(EventLoop& loop, int descriptor, Handler handler)
      : DescriptorWatcher(loop, descriptor, EPOLLIN, [handler = std::move(handler)](uint32_t) { handler(); }) {}
};

// Work that yields to all other input: `handler` follows the handlers of whatever was ready when it was scheduled.
class DeferredTask {
 public:
  DeferredTask(EventLoop& loop, std::function<void()> handler) : loop_(*loop.state_), handler_(std::move(handler)) {}
  DeferredTask(const DeferredTask&) = delete;
  ~DeferredTask();

  // For a handler that does nothing else that takes time. If a turn has only such handlers, the task runs at its end,
  // unless a watcher with EPOLLPRI has new input. Returns false if the task was scheduled already.
  bool Schedule();

 private:
  friend class EventLoop;

  EventLoop::State& loop_;
  std::function<void()> handler_;
  bool is_scheduled_ = false;
};

}  // namespace epochwall
