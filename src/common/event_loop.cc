#include "common/event_loop.h"

#include <boost/asio/basic_waitable_timer.hpp>
#include <boost/asio/executor_work_guard.hpp>
#include <boost/asio/io_context.hpp>
#include <boost/asio/posix/stream_descriptor.hpp>
#include <boost/asio/post.hpp>
#include <boost/asio/signal_set.hpp>
#include <boost/asio/steady_timer.hpp>
#include <list>

namespace epochwall {

namespace asio = boost::asio;
using boost::system::error_code;

namespace {

struct SignalHandler {
  SignalHandler(asio::io_context& context, int signal_number, std::function<void()> function)
      : signals(context, signal_number), handler(std::move(function)) {}

  void Wait() {
    signals.async_wait([this](error_code error, int) {
      if (error) return;
      Wait();
      handler();
    });
  }

  asio::signal_set signals;
  std::function<void()> handler;
};

}  // namespace

struct EventLoop::State {
  asio::io_context context{1};
  asio::executor_work_guard<asio::io_context::executor_type> work{context.get_executor()};
  std::list<SignalHandler> signal_handlers;
};

EventLoop::EventLoop() : state_(std::make_unique<State>()) {}
EventLoop::~EventLoop() = default;

void EventLoop::Run() {
  state_->context.run();
  state_->context.restart();
}

bool EventLoop::RunUntil(const std::function<bool()>& is_done, Duration timeout) {
  const auto deadline = std::chrono::steady_clock::now() + timeout;
  while (!is_done()) {
    if (state_->context.run_one_until(deadline) == 0) {
      state_->context.restart();
      return is_done();
    }
  }
  return true;
}

void EventLoop::RunFor(Duration duration) {
  RunUntil([] { return false; }, duration);
}

void EventLoop::Poll() { state_->context.poll(); }
void EventLoop::Stop() { state_->context.stop(); }
void EventLoop::Post(std::function<void()> handler) { asio::post(state_->context, std::move(handler)); }
asio::io_context& EventLoop::context() { return state_->context; }

void EventLoop::HandleSignal(int signal_number, std::function<void()> handler) {
  state_->signal_handlers.emplace_back(state_->context, signal_number, std::move(handler)).Wait();
}

struct Timer::State : std::enable_shared_from_this<State> {
  explicit State(EventLoop& loop) : timer(loop.context()) {}

  // `generation` also rejects an expiry that Asio had queued before the cancellation.
  void Start(Instant deadline, Duration period, std::function<void()> handler) {
    timer.expires_at(deadline);
    timer.async_wait([self = shared_from_this(), started_generation = ++generation, deadline, period,
                      handler = std::move(handler)](error_code) {
      if (self->generation != started_generation) return;
      if (period > Duration::zero()) {
        // Missed periods are skipped, so that a pause is not followed by a burst.
        const Instant now = BootClock::now();
        self->Start(deadline + period > now ? deadline + period : now + period, period, handler);
      }
      handler();
    });
  }

  asio::basic_waitable_timer<BootClock> timer;
  uint64_t generation = 0;
};

Timer::Timer(EventLoop& loop) : state_(std::make_shared<State>(loop)) {}
Timer::~Timer() { Cancel(); }

void Timer::StartAt(Instant deadline, std::function<void()> handler) {
  state_->Start(deadline, Duration::zero(), std::move(handler));
}

void Timer::StartAfter(Duration delay, std::function<void()> handler) {
  StartAt(BootClock::now() + delay, std::move(handler));
}

void Timer::StartPeriodic(Duration period, std::function<void()> handler) {
  state_->Start(BootClock::now() + period, period, std::move(handler));
}

void Timer::Cancel() {
  ++state_->generation;
  state_->timer.cancel();
}

struct ReadWatcher::State : std::enable_shared_from_this<State> {
  State(EventLoop& loop, int descriptor, std::function<void()> function)
      : stream(loop.context(), descriptor), handler(std::move(function)) {}

  // Asio's epoll registration is edge-triggered, but each async_wait rearms it, which reports data already queued.
  void Wait() {
    if (is_suspended || !stream.is_open() || std::exchange(is_waiting, true)) return;
    stream.async_wait(asio::posix::descriptor_base::wait_read, [self = shared_from_this()](error_code error) {
      if (error || !self->stream.is_open()) return;
      self->is_waiting = false;
      self->handler();
      self->Wait();
    });
  }

  asio::posix::stream_descriptor stream;
  std::function<void()> handler;
  bool is_suspended = false;
  bool is_waiting = false;
};

ReadWatcher::ReadWatcher(EventLoop& loop, int descriptor, std::function<void()> handler)
    : state_(std::make_shared<State>(loop, descriptor, std::move(handler))) {
  state_->Wait();
}

ReadWatcher::~ReadWatcher() { state_->stream.release(); }

void ReadWatcher::Suspend() { state_->is_suspended = true; }

void ReadWatcher::Resume() {
  state_->is_suspended = false;
  state_->Wait();
}

}  // namespace epochwall
