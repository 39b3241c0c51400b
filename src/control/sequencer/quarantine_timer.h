// Ends the quarantines of released public addresses (api/resources/quarantine.h).
//
// Each is timed from when this controller saw it committed, so a failover or a restore starts its time again.
#pragma once

#include <map>

#include "control/api/resources/quarantine.h"
#include "control/sequencer/replicated_log.h"

namespace epochwall::sequencer {

class QuarantineTimer {
 public:
  explicit QuarantineTimer(ReplicatedLog& log) : log_(log) {}

  // Call before ReplicatedLog::Poll, which starts the write.
  Instant Poll(Instant now);

 private:
  struct Timer {
    Epoch epoch = 0;                    // It had the quarantine.
    Instant end_time = Instant::max();  // Until that epoch is committed.
  };

  ReplicatedLog& log_;
  uint64_t undo_count_ = 0;
  Instant next_check_time_ = Instant::min();
  std::map<api::Quarantine, Timer> timers_;
};

}  // namespace epochwall::sequencer
