// The thread that writes a switch's flow records, and searches them. Only it touches the files, so no other waits for
// their disk.
#pragma once

#include <functional>
#include <future>
#include <list>

#include "common/metrics.h"
#include "switch/flow_log/line_format.h"
#include "switch/flow_log/log_directory.h"

namespace epochwall::flow_log {

class LogWriter {
 public:
  struct Options {
    std::filesystem::path directory;
    std::string host_id;
    uint64_t max_byte_count = uint64_t{1} << 30;
  };
  using AnswerHandler = std::function<void(proto::FlowAnswer)>;

  // The directory is opened for the first record or search.
  LogWriter(const Options& options, std::shared_ptr<datapath::FlowLogQueue> queue);
  LogWriter(const LogWriter&) = delete;
  // Writes what is queued, but does not wait long for a stalled disk. No handler is called afterwards.
  ~LogWriter();

  // Calls `handle` on the writer's thread, or else at once, if the disk is stalled or too many searches wait.
  void StartSearch(proto::FlowQuery query, AnswerHandler handle);
  // Empty unless the last write has failed, or the current one is stalled.
  std::string DescribeProblem() const;
  void WriteMetrics(MetricsWriter& writer) const;

 private:
  class Thread;

  const std::shared_ptr<Thread> thread_;  // A stalled thread outlives this object.
  std::future<void> exit_;
};

}  // namespace epochwall::flow_log
