#include "common/event_loop.h"

#include <sys/eventfd.h>
#include <sys/prctl.h>
#include <sys/timerfd.h>

#include <algorithm>
#include <array>
#include <atomic>
#include <boost/intrusive/set.hpp>
#include <csignal>
#include <list>
#include <mutex>
#include <span>
#include <vector>

#include "absl/cleanup/cleanup.h"
#include "absl/container/inlined_vector.h"
#include "common/files.h"

namespace epochwall {
namespace {

using Handler = std::function<void()>;

constexpr size_t kMaxEventCount = 128;

thread_local const void* running_loop = nullptr;

FileDescriptor CheckDescriptor(int descriptor, const char* operation) {
  if (descriptor < 0) ThrowSystemError(operation);
  return FileDescriptor(descriptor);
}

timespec ToTimespec(Duration time) { return {time / 1s, (time % 1s).count()}; }

FileDescriptor CreateEventDescriptor() { return CheckDescriptor(eventfd(0, EFD_CLOEXEC | EFD_NONBLOCK), "eventfd"); }

// Any thread may receive the signal, so signalfd, which needs it blocked in all of them, would not do.
class SignalWatcher {
 public:
  SignalWatcher(EventLoop& loop, int signal_number, Handler handler)
      : signal_number_(signal_number), watcher_(loop, event_.get(), [this, handler = std::move(handler)] {
          if (eventfd_t count = 0; eventfd_read(event_.get(), &count) == 0) handler();
        }) {
    descriptors_.at(signal_number) = event_.get();
    std::signal(signal_number, [](int number) {
      const int saved_error = errno;
      received_[number] = true;
      eventfd_write(descriptors_[number], 1);
      errno = saved_error;
    });
  }
  ~SignalWatcher() { std::signal(signal_number_, SIG_DFL); }

  static bool WasReceived(int signal_number) { return received_.at(signal_number); }

 private:
  static inline std::array<std::atomic<int>, NSIG> descriptors_;
  static inline std::array<std::atomic<bool>, NSIG> received_;

  const int signal_number_;
  const FileDescriptor event_ = CreateEventDescriptor();
  const ReadWatcher watcher_;
};

}  // namespace

struct Timer::State : boost::intrusive::set_base_hook<> {
  explicit State(EventLoop::State& loop) : loop(loop) {}
  bool operator<(const State& other) const { return deadline < other.deadline; }

  void Start(Instant time, Duration new_period, Handler new_handler);
  void Enqueue(Instant time);
  void Dequeue();
  void Cancel();
  void Expire();

  EventLoop::State& loop;
  Instant deadline;
  Duration period{};
  Handler handler;
};

struct DescriptorWatcher::State : std::enable_shared_from_this<State> {
  State(EventLoop::State& loop, int descriptor, uint32_t events, std::function<void(uint32_t)> handler)
      : loop(loop), descriptor(descriptor), events(events), handler(std::move(handler)) {}

  void Register();
  void Unregister();
  void Report(uint32_t ready_events);

  EventLoop::State& loop;
  const int descriptor;
  const uint32_t events;
  const std::function<void(uint32_t)> handler;
  bool is_registered = false;
  bool is_suspended = false;
  bool has_ignored_event = false;
};

struct EventLoop::State {
  enum class Phase : uint8_t { kDescriptors, kTimers, kPosted, kDeferred };

  State() {
    // Edge-triggered, so neither is ever read.
    AddDescriptor(wake_event.get(), EPOLLIN | EPOLLET | EPOLLPRI, nullptr);
    AddDescriptor(timer.get(), EPOLLIN | EPOLLET, nullptr);
  }

  void AddDescriptor(int descriptor, uint32_t epoll_events, DescriptorWatcher::State* watcher) const {
    epoll_event event{epoll_events & ~EPOLLPRI, {watcher}};
    if (epoll_ctl(epoll.get(), EPOLL_CTL_ADD, descriptor, &event) != 0) ThrowSystemError("epoll_ctl");
    // If this fails, the input waits for the end of the coalescing interval.
    event.events = EPOLLIN | EPOLLET;
    if ((epoll_events & EPOLLPRI) != 0) epoll_ctl(priority_epoll.get(), EPOLL_CTL_ADD, descriptor, &event);
  }

  // Returns after Stop, when `is_done`, or after a turn that began at `deadline` or later. The next call continues an
  // unfinished turn.
  template <typename Predicate>
  void Run(Instant deadline, const Predicate& is_done) {
    const absl::Cleanup restore = [previous = std::exchange(running_loop, this)] { running_loop = previous; };
    for (bool is_last_turn = false; !is_done();) {
      if (is_stopping && is_stopping.exchange(false)) return;
      has_only_scheduled = false;
      if (RunNextHandler()) {
        has_worked |= !has_only_scheduled;
      } else if (is_last_turn) {
        return;
      } else {
        StartTurn(deadline);
        is_last_turn = turn_time >= deadline;
      }
    }
  }

  bool HasQueuedHandler() const { return !posted.empty() || !tasks.empty() || has_remote_posts; }

  void StartTurn(Instant deadline) {
    if (!timers.empty()) deadline = std::min(deadline, timers.begin()->deadline);
    bool blocks = deadline > turn_time + 1ns && !HasQueuedHandler();
    const bool sleeps = blocks && deadline <= coalescing_end_time;
    if (blocks) {
      if (!sleeps) ArmTimer(deadline);
      is_blocked = true;
      blocks = !has_remote_posts && !is_stopping;
    }
    if (blocks && sleeps) WaitForPriorityInput(deadline);
    // A process that is continued after SIGSTOP gets EINTR, and must see its input before its timers.
    const std::span hot_lines = hot_memory.lines();
    int count = 0;
    while ((count = epoll_wait(epoll.get(), events.data(), kMaxEventCount, blocks && !sleeps ? -1 : 0)) < 0) {
      if (errno != EINTR) ThrowSystemError("epoll_wait");
    }
    if (blocks) std::ranges::for_each(hot_lines, PrefetchLine);
    is_blocked.store(false, std::memory_order_relaxed);
    ready_events = std::span(events).first(count);
    turn_time = BootClock::now();
    phase = Phase::kDescriptors;
    has_worked = false;
    due_task_count = tasks.size();
  }

  // The events are discarded, because `epoll` reports them too.
  void WaitForPriorityInput(Instant deadline) {
    const timespec timeout = ToTimespec(std::max(deadline - BootClock::now(), Duration::zero()));
    if (epoll_pwait2(priority_epoll.get(), events.data(), kMaxEventCount, &timeout, nullptr) < 0 && errno != EINTR)
      ThrowSystemError("epoll_pwait2");
  }

  // The thread may have been preempted on its return from epoll_wait, which no clock reading shows.
  bool HasPriorityInput() { return epoll_wait(priority_epoll.get(), events.data(), kMaxEventCount, 0) != 0; }

  void ArmTimer(Instant deadline) {
    if (std::exchange(armed_deadline, deadline) == deadline) return;
    const itimerspec setting{.it_value = ToTimespec(deadline == Instant::max() ? 0s : deadline.time_since_epoch())};
    timerfd_settime(timer.get(), TFD_TIMER_ABSTIME, &setting, nullptr);
  }

  // Returns false at the end of the turn.
  bool RunNextHandler() {
    switch (phase) {
      case Phase::kDescriptors:
        while (!ready_events.empty()) {
          const epoll_event event = ready_events.front();
          ready_events = ready_events.subspan(1);
          if (event.data.ptr == nullptr) continue;
          static_cast<DescriptorWatcher::State*>(event.data.ptr)->Report(event.events);
          return true;
        }
        phase = Phase::kTimers;
        [[fallthrough]];
      case Phase::kTimers:
        if (!timers.empty() && timers.begin()->deadline <= turn_time) {
          timers.begin()->Expire();
          return true;
        }
        TakeRemotePosts();
        due_posts.swap(posted);
        std::ranges::reverse(due_posts);
        phase = Phase::kPosted;
        [[fallthrough]];
      case Phase::kPosted:
        if (!due_posts.empty()) {
          const Handler handler = std::move(due_posts.back());
          due_posts.pop_back();
          handler();
          return true;
        }
        if (!has_worked && due_task_count < tasks.size() && !HasPriorityInput()) due_task_count = tasks.size();
        phase = Phase::kDeferred;
        [[fallthrough]];
      case Phase::kDeferred:
        if (due_task_count > 0) {
          --due_task_count;
          DeferredTask& task = *tasks.front();
          tasks.erase(tasks.begin());
          task.is_scheduled_ = false;
          task.handler_();
          return true;
        }
    }
    DestroyHandlers(cancelled);
    return false;
  }

  // The destructors of their captures may add more.
  static void DestroyHandlers(std::vector<Handler>& handlers) {
    while (!handlers.empty()) {
      const Handler handler = std::move(handlers.back());
      handlers.pop_back();
    }
  }

  void TakeRemotePosts() {
    if (!has_remote_posts) return;
    const std::lock_guard lock(mutex);
    has_remote_posts = false;
    std::ranges::move(remote_posts, std::back_inserter(posted));
    remote_posts.clear();
  }

  // The caller holds `mutex`, which keeps the loop from being destroyed.
  void Wake() {
    if (is_blocked.exchange(false)) eventfd_write(wake_event.get(), 1);
  }

  const FileDescriptor epoll = CheckDescriptor(epoll_create1(EPOLL_CLOEXEC), "epoll_create1");
  // A subset of `epoll`: the descriptors that were added with EPOLLPRI.
  const FileDescriptor priority_epoll = CheckDescriptor(epoll_create1(EPOLL_CLOEXEC), "epoll_create1");
  const FileDescriptor timer = CheckDescriptor(timerfd_create(CLOCK_BOOTTIME, TFD_CLOEXEC), "timerfd_create");
  const FileDescriptor wake_event = CreateEventDescriptor();
  Phase phase = Phase::kDeferred;
  bool has_only_scheduled = false;  // The running handler has called DeferredTask::Schedule.
  bool has_worked = false;          // One in this turn has not.
  std::atomic<bool> is_blocked = false;
  std::atomic<bool> is_stopping = false;
  std::atomic<bool> has_remote_posts = false;
  Instant turn_time{};
  Instant armed_deadline = Instant::max();
  Instant coalescing_end_time = Instant::min();
  boost::intrusive::multiset<Timer::State> timers;
  std::vector<Handler> posted;
  std::vector<Handler> due_posts;  // The next one is last.
  std::vector<Handler> cancelled;  // Kept until the turn ends, since a handler may own the caller of Timer::Cancel.
  absl::InlinedVector<DeferredTask*, 2> tasks;
  size_t due_task_count = 0;
  std::span<epoll_event> ready_events;
  PrefetchList hot_memory;
  std::array<epoll_event, kMaxEventCount> events{};
  std::mutex mutex;
  std::vector<Handler> remote_posts;  // From outside the loop's handlers.
  std::list<SignalWatcher> signal_watchers;
};

EventLoop::EventLoop() : state_(std::make_unique<State>()) {}

// Queued handlers may own timers and watchers.
EventLoop::~EventLoop() {
  state_->signal_watchers.clear();
  while (state_->has_remote_posts || !state_->posted.empty() || !state_->due_posts.empty() ||
         !state_->cancelled.empty()) {
    state_->TakeRemotePosts();
    for (auto* handlers : {&state_->posted, &state_->due_posts, &state_->cancelled}) State::DestroyHandlers(*handlers);
  }
  const std::lock_guard lock(state_->mutex);
}

void EventLoop::Run() {
  state_->Run(Instant::max(), [] { return false; });
}

bool EventLoop::RunUntil(const std::function<bool()>& is_done, Duration timeout) {
  bool result = false;
  state_->Run(BootClock::now() + timeout, [&] { return result = is_done(); });
  return result;
}

void EventLoop::RunFor(Duration duration) {
  RunUntil([] { return false; }, duration);
}

void EventLoop::Poll() {
  do {
    RunFor(Duration::zero());
  } while (state_->HasQueuedHandler());
}

void EventLoop::Stop() {
  const std::lock_guard lock(state_->mutex);
  state_->is_stopping = true;
  state_->Wake();
}

void EventLoop::Post(Handler handler) {
  if (running_loop == state_.get()) {
    state_->TakeRemotePosts();  // They were posted earlier.
    state_->posted.push_back(std::move(handler));
    return;
  }
  const std::lock_guard lock(state_->mutex);
  state_->remote_posts.push_back(std::move(handler));
  state_->has_remote_posts = true;
  state_->Wake();
}

void EventLoop::Dispatch(Handler handler) { running_loop == state_.get() ? handler() : Post(std::move(handler)); }

void EventLoop::HandleSignal(int signal_number, Handler handler) {
  state_->signal_watchers.emplace_back(*this, signal_number, std::move(handler));
}

bool EventLoop::WasSignalReceived(int signal_number) { return SignalWatcher::WasReceived(signal_number); }

void EventLoop::CoalesceInputUntil(Instant end_time) {
  // Unlike a timerfd, a sleep has the thread's timer slack, which is 50 us by default.
  if (std::exchange(state_->coalescing_end_time, end_time) == Instant::min()) prctl(PR_SET_TIMERSLACK, 1);
}

void EventLoop::SetWakeupPrefetch(PrefetchList list) {
  list.AddMembers(state_->epoll, state_->ready_events);
  list.RemoveDuplicates();
  state_->hot_memory = std::move(list);
}

void Timer::State::Start(Instant time, Duration new_period, Handler new_handler) {
  Cancel();
  period = new_period;
  handler = std::move(new_handler);
  Enqueue(time);
}

// Never due in this turn, so that a timer that restarts itself cannot starve the descriptors.
void Timer::State::Enqueue(Instant time) {
  deadline = std::max(time, loop.turn_time + 1ns);
  loop.timers.insert(*this);
}

void Timer::State::Dequeue() {
  if (is_linked()) loop.timers.erase(loop.timers.iterator_to(*this));
}

void Timer::State::Cancel() {
  Dequeue();
  if (handler) loop.cancelled.push_back(std::exchange(handler, nullptr));
}

// The handler may destroy the timer.
void Timer::State::Expire() {
  Dequeue();
  if (period == Duration::zero()) return std::exchange(handler, nullptr)();
  // Missed periods are skipped, so that a pause is not followed by a burst.
  const Instant now = BootClock::now();
  Enqueue(deadline + period > now ? deadline + period : now + period);
  const Handler copy = handler;
  copy();
}

Timer::Timer(EventLoop& loop) : state_(std::make_unique<State>(*loop.state_)) {}
Timer::~Timer() { state_->Dequeue(); }

void Timer::StartAt(Instant deadline, Handler handler) {
  state_->Start(deadline, Duration::zero(), std::move(handler));
}

void Timer::StartAfter(Duration delay, Handler handler) { StartAt(BootClock::now() + delay, std::move(handler)); }

void Timer::StartPeriodic(Duration period, Handler handler) {
  state_->Start(BootClock::now() + period, period, std::move(handler));
}

void Timer::Cancel() { state_->Cancel(); }

void DescriptorWatcher::State::Register() {
  if (!is_registered) loop.AddDescriptor(descriptor, events, this);
  is_registered = true;
}

void DescriptorWatcher::State::Unregister() {
  if (!std::exchange(is_registered, false)) return;
  epoll_ctl(loop.epoll.get(), EPOLL_CTL_DEL, descriptor, nullptr);
  if ((events & EPOLLPRI) != 0) epoll_ctl(loop.priority_epoll.get(), EPOLL_CTL_DEL, descriptor, nullptr);
  for (epoll_event& event : loop.ready_events) {
    if (event.data.ptr == this) event.data.ptr = nullptr;
  }
}

// Most suspensions end within two turns, and then cost no system call.
void DescriptorWatcher::State::Report(uint32_t ready_events) {
  if (!is_suspended) return shared_from_this()->handler(ready_events);  // It may destroy the watcher.
  if (std::exchange(has_ignored_event, true)) Unregister();
}

DescriptorWatcher::DescriptorWatcher(EventLoop& loop, int descriptor, uint32_t epoll_events,
                                     std::function<void(uint32_t)> handler)
    : state_(std::make_shared<State>(*loop.state_, descriptor, epoll_events, std::move(handler))) {
  state_->Register();
}

DescriptorWatcher::~DescriptorWatcher() { state_->Unregister(); }

void DescriptorWatcher::Suspend() { state_->is_suspended = true; }

void DescriptorWatcher::ListHotMemory(PrefetchList& list) const { list.AddObjects(*state_); }

void DescriptorWatcher::Resume() {
  state_->is_suspended = state_->has_ignored_event = false;
  state_->Register();
}

DeferredTask::~DeferredTask() {
  if (!is_scheduled_) return;
  const auto position = std::ranges::find(loop_.tasks, this);
  if (std::cmp_less(position - loop_.tasks.begin(), loop_.due_task_count)) --loop_.due_task_count;
  loop_.tasks.erase(position);
}

bool DeferredTask::Schedule() {
  loop_.has_only_scheduled = true;
  if (std::exchange(is_scheduled_, true)) return false;
  loop_.tasks.push_back(this);
  return true;
}

}  // namespace epochwall
