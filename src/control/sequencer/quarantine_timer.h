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
    std::optional<api::Quarantine> quarantine;
    Epoch epoch = 0;                    // It had the quarantine.
    Instant end_time = Instant::max();  // Until that epoch is committed.
  };

  void CheckSlice(Instant now);

  ReplicatedLog& log_;
  uint64_t undo_count_ = 0;
  Instant next_slice_time_ = Instant::min();
  std::optional<IpAddress> cursor_;      // The previous slice's last address, unless that slice ended a check.
  std::map<std::string, Timer> timers_;  // By encoded address, so in the order of the rows.
};

}  // namespace epochwall::sequencer
