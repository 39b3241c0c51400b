#include "switch/daemon/background_logging.h"

#include <spdlog/details/log_msg_buffer.h>
#include <spdlog/sinks/base_sink.h>

#include <atomic>

#include "common/logging.h"

namespace epochwall::vswitch {

class BackgroundLogging::Sink final : public spdlog::sinks::base_sink<std::mutex>,
                                      public std::enable_shared_from_this<Sink> {
 public:
  Sink(spdlog::sink_ptr destination, WorkerThread& thread) : destination_(std::move(destination)), thread_(&thread) {}

  void DetachThread() {
    const std::lock_guard lock(mutex_);
    thread_ = nullptr;
  }

 private:
  void sink_it_(const spdlog::details::log_msg& line) override {
    if (thread_ == nullptr) return destination_->log(line);
    if (queued_line_count_ >= kMaxQueuedLineCount) {
      ++dropped_line_count_;
      return;
    }
    ++queued_line_count_;
    thread_->Post([self = shared_from_this(), copy = spdlog::details::log_msg_buffer(line)] { self->WriteLine(copy); });
  }
  void flush_() override {}

  void WriteLine(const spdlog::details::log_msg& line) {
    destination_->log(line);
    if (--queued_line_count_ > 0) return;
    if (const size_t count = dropped_line_count_.exchange(0); count > 0) {
      destination_->log({"", spdlog::level::warn, fmt::format("dropped {} log lines while stderr was blocked", count)});
    }
  }

  const spdlog::sink_ptr destination_;
  WorkerThread* thread_;
  std::atomic<size_t> queued_line_count_ = 0;
  std::atomic<size_t> dropped_line_count_ = 0;
};

BackgroundLogging::BackgroundLogging(WorkerThread& thread) {
  spdlog::sink_ptr& installed_sink = spdlog::default_logger()->sinks().front();
  sink_ = std::make_shared<Sink>(installed_sink, thread);
  installed_sink = sink_;
}

BackgroundLogging::~BackgroundLogging() { sink_->DetachThread(); }

}  // namespace epochwall::vswitch
