#include "common/event_loop.h"

#include <gtest/gtest.h>
#include <unistd.h>

#include "common/files.h"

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

}  // namespace
}  // namespace epochwall
