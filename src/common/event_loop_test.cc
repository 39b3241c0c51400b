#include "common/event_loop.h"

#include <gtest/gtest.h>
#include <sys/eventfd.h>
#include <unistd.h>

#include <csignal>
#include <future>
#include <optional>

#include "common/files.h"
#include "common/loop_thread.h"

namespace epochwall {
namespace {

TEST(TimerTest, CancelSuppressesAnExpiryThatIsAlreadyQueued) {
  EventLoop loop;
  Timer first(loop);
  Timer second(loop);
  int call_count = 0;
  first.StartAfter(0ms, [&] { ++call_count, second.Cancel(); });
  second.StartAfter(0ms, [&] { ++call_count, first.Cancel(); });
  EXPECT_FALSE(loop.RunUntil([&] { return call_count == 2; }, 50ms));
  EXPECT_EQ(call_count, 1);
}

TEST(TimerTest, PeriodicHandlerMayDestroyItsTimer) {
  EventLoop loop;
  auto timer = std::make_unique<Timer>(loop);
  int call_count = 0;
  timer->StartPeriodic(1ms, [&] {
    if (++call_count == 3) timer.reset();
  });
  EXPECT_TRUE(loop.RunUntil([&] { return timer == nullptr; }, 10s));
  EXPECT_FALSE(loop.RunUntil([&] { return call_count > 3; }, 20ms));
}

TEST(ReadWatcherTest, ReportsDataThatAHandlerLeftUnread) {
  EventLoop loop;
  int descriptors[2];
  ASSERT_EQ(pipe(descriptors), 0);
  const FileDescriptor reader(descriptors[0]);
  const FileDescriptor writer(descriptors[1]);
  WriteAll(writer, "abc");
  std::string received;
  const ReadWatcher watcher(loop, reader.get(), [&] {
    char byte = 0;
    if (read(reader.get(), &byte, 1) == 1) received += byte;
  });
  EXPECT_TRUE(loop.RunUntil([&] { return received == "abc"; }, 10s));
}

TEST(ReadWatcherTest, SuspendedWatcherIsSilentUntilResumed) {
  EventLoop loop;
  int descriptors[2];
  ASSERT_EQ(pipe(descriptors), 0);
  const FileDescriptor reader(descriptors[0]);
  const FileDescriptor writer(descriptors[1]);
  int call_count = 0;
  ReadWatcher watcher(loop, reader.get(), [&] {
    ++call_count;
    watcher.Suspend();
  });
  for (int expected_count = 1; expected_count <= 2; ++expected_count) {
    watcher.Resume();
    WriteAll(writer, "a");
    loop.Poll();
    WriteAll(writer, "b");
    loop.Poll();
    EXPECT_EQ(call_count, expected_count);
  }
}

TEST(ReadWatcherTest, DestroyedWatcherMissesAnEventOfTheSameTurn) {
  EventLoop loop;
  const FileDescriptor events[] = {FileDescriptor(eventfd(1, 0)), FileDescriptor(eventfd(1, 0))};
  std::optional<ReadWatcher> watchers[2];
  int call_count = 0;
  for (const int index : {0, 1}) {
    watchers[index].emplace(loop, events[index].get(), [&] {
      for (auto& watcher : watchers) watcher.reset();
      ++call_count;
    });
  }
  loop.Poll();
  EXPECT_EQ(call_count, 1);
}

TEST(TimerTest, TimerThatRestartsInThePastStarvesNoOther) {
  EventLoop loop;
  Timer busy(loop);
  Timer other(loop);
  const std::function<void()> restart = [&] { busy.StartAt(Instant::min(), restart); };
  restart();
  bool has_expired = false;
  other.StartAfter(1ms, [&] { has_expired = true; });
  EXPECT_TRUE(loop.RunUntil([&] { return has_expired; }, 10s));
}

TEST(DeferredTaskTest, FollowsInputThatArrivedDuringAnotherHandler) {
  EventLoop loop;
  std::string order;
  const FileDescriptor event(eventfd(0, 0));
  const ReadWatcher watcher(loop, event.get(), [&] {
    if (eventfd_t count = 0; eventfd_read(event.get(), &count) == 0) order += "input ";
  });
  DeferredTask task(loop, [&] { order += "task"; });
  loop.Post([&] { eventfd_write(event.get(), 1); });
  for (int count = 0; count < 2; ++count) loop.Post([&] { task.Schedule(); });
  DeferredTask(loop, [&] { order += "destroyed"; }).Schedule();
  loop.Poll();
  EXPECT_EQ(order, "input task");
}

TEST(DeferredTaskTest, FollowsPriorityInputThatArrivedAfterTheWait) {
  EventLoop loop;
  const FileDescriptor control_event(eventfd(0, EFD_NONBLOCK));
  std::string order;
  const DescriptorWatcher watcher(loop, control_event.get(), EPOLLIN | EPOLLPRI, [&](uint32_t) {
    if (eventfd_t count = 0; eventfd_read(control_event.get(), &count) == 0) order += "input ";
  });
  DeferredTask task(loop, [&] { order += "task"; });
  loop.Post([&] {
    eventfd_write(control_event.get(), 1);
    task.Schedule();
  });
  loop.Poll();
  EXPECT_EQ(order, "input task");
}

TEST(EventLoopTest, EveryPostFromAnotherThreadWakesTheLoop) {
  EventLoop loop;
  const LoopThread thread(loop);
  for (int count = 0; count < 2000; ++count) {
    const auto promise = std::make_shared<std::promise<void>>();
    const std::future<void> future = promise->get_future();
    loop.Post([promise] { promise->set_value(); });
    ASSERT_EQ(future.wait_for(30s), std::future_status::ready);
  }
}

TEST(EventLoopTest, OnlyPriorityInputAndPostsEndACoalescingWait) {
  EventLoop loop;
  const FileDescriptor packet_event(eventfd(1, EFD_NONBLOCK));
  const FileDescriptor control_event(eventfd(0, EFD_NONBLOCK));
  int packet_count = 0;
  int control_count = 0;
  const ReadWatcher packet_watcher(loop, packet_event.get(), [&] { ++packet_count; });
  const DescriptorWatcher control_watcher(loop, control_event.get(), EPOLLIN | EPOLLPRI, [&](uint32_t) {
    if (eventfd_t count = 0; eventfd_read(control_event.get(), &count) == 0) ++control_count;
  });
  const Instant end_time = BootClock::now() + 30s;
  loop.CoalesceInputUntil(end_time + 1h);
  loop.RunFor(20ms);
  EXPECT_EQ(packet_count, 1);

  eventfd_write(control_event.get(), 1);
  EXPECT_TRUE(loop.RunUntil([&] { return control_count == 1; }, 30s));
  const std::jthread poster([&] {
    std::this_thread::sleep_for(10ms);
    loop.Post([&] { ++control_count; });
  });
  EXPECT_TRUE(loop.RunUntil([&] { return control_count == 2; }, 30s));
  EXPECT_LT(BootClock::now(), end_time);
}

TEST(EventLoopTest, StopKeepsTheRemainingHandlersForTheNextRun) {
  EventLoop loop;
  bool has_run = false;
  loop.HandleSignal(SIGUSR1, [&] {
    loop.Post([&] { has_run = true; });
    loop.Stop();
  });
  ASSERT_EQ(std::raise(SIGUSR1), 0);
  loop.Run();
  EXPECT_FALSE(has_run);
  loop.Poll();
  EXPECT_TRUE(has_run);
}

}  // namespace
}  // namespace epochwall
