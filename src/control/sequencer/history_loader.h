// Adds the history and idempotency rows to a catalog that started from a policy checkpoint, while it serves edits.
//
// They come from the full checkpoint and the log entries between it and the policy checkpoint. Small reads are parsed
// on the Executor. Once all of them have been verified, the rows enter the catalog a few in each poll.
#pragma once

#include <memory>

#include "control/sequencer/catalog_replica.h"
#include "control/sequencer/executor.h"

namespace epochwall::sequencer {

class HistoryLoader {
 public:
  HistoryLoader(LogStore& store, Executor& executor, CatalogReplica& replica)
      : store_(store), executor_(executor), replica_(replica) {}

  Instant Poll(Instant now);
  // Why the last attempt failed, or an empty string.
  const std::string& problem() const { return problem_; }

 private:
  struct Attempt;

  void StartRead();
  void HandleRead(Instant now, StoreReadResult result);
  void InsertRows();
  void EndAttempt();

  LogStore& store_;
  Executor& executor_;
  CatalogReplica& replica_;
  std::shared_ptr<Attempt> attempt_;
  Instant retry_time_ = Instant::min();
  std::string problem_;
};

}  // namespace epochwall::sequencer
