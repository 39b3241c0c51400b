#include "switch/daemon/background_logging.h"

#include <gmock/gmock.h>
#include <spdlog/sinks/ringbuffer_sink.h>

#include <future>

#include "common/logging.h"

namespace epochwall::vswitch {
namespace {

TEST(BackgroundLoggingTest, BlockedWriterDelaysNoCallerAndReportsDroppedLines) {
  constexpr size_t kLimit = BackgroundLogging::kMaxQueuedLineCount;
  const auto original_logger = spdlog::default_logger();
  const auto sink = std::make_shared<spdlog::sinks::ringbuffer_sink_mt>(2 * kLimit);
  sink->set_pattern("%v");
  spdlog::set_default_logger(std::make_shared<spdlog::logger>("", sink));
  {
    std::promise<void> release;
    WorkerThread thread("log");
    const BackgroundLogging logging(thread);
    thread.Post([released = release.get_future().share()] { released.wait(); });
    for (size_t index = 0; index < kLimit + 3; ++index) spdlog::info("line {}", index);
    EXPECT_THAT(sink->last_formatted(), testing::IsEmpty());
    release.set_value();
  }
  spdlog::info("direct");
  spdlog::set_default_logger(original_logger);

  const std::vector<std::string> lines = sink->last_formatted();
  ASSERT_EQ(lines.size(), kLimit + 2);
  EXPECT_EQ(lines.front(), "line 0\n");
  EXPECT_THAT(lines[kLimit], testing::StartsWith("dropped 3 log lines"));
  EXPECT_EQ(lines.back(), "direct\n");
}

}  // namespace
}  // namespace epochwall::vswitch
