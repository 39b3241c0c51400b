// A controller that is not active: follows the log by polling the store, and decides when to take over.
#pragma once

#include "control/sequencer/catalog_replica.h"
#include "control/sequencer/failure_detector.h"
#include "protocol/replication/replicator.h"

namespace epochwall::sequencer {

// What the latest calls have shown about the store.
struct StoreHealth {
  std::optional<Instant> response_time;
  bool is_out_of_space = false;
};

class Standby {
 public:
  // Whether the named controller has stopped answering this one directly.
  using SilenceCheck = std::function<bool(const std::string& controller_name)>;

  // Passes the records that it reads to `replica` and `replicator`. `is_controller_silent` may be empty.
  Standby(std::string controller_name, SilenceCheck is_controller_silent, LogStore& store, StoreHealth& store_health,
          CatalogReplica& replica, replication::Replicator& replicator);

  // Whether the owner should write the head now, in place of calling Poll.
  bool IsTakeoverDue(Instant now) const {
    return now >= GetNextCallTime() && !replica_.HasDeferredRows() && ShouldTakeOver(now);
  }
  // Starts a read or a barrier if one is due, and returns when to call again.
  Instant Poll(Instant now);
  // `head_bytes` were returned by a write that did not take effect.
  void AdoptCurrentHead(Instant now, std::string head_bytes);

  FailureDetector& failure_detector() { return failure_detector_; }

 private:
  Instant GetNextCallTime() const { return has_outstanding_call_ ? Instant::max() : next_call_time_; }
  bool ShouldTakeOver(Instant now) const;
  void HandleRead(Instant now, StoreReadResult result);
  void UpdateReplicator(Instant now, CatalogReplica::Progress progress);
  void HandleBarrier(Instant now, StoreWriteResult result);

  std::string controller_name_;
  SilenceCheck is_controller_silent_;
  LogStore& store_;
  StoreHealth& store_health_;
  CatalogReplica& replica_;
  replication::Replicator& replicator_;
  FailureDetector failure_detector_;
  bool has_outstanding_call_ = false;
  Instant next_call_time_ = Instant::min();
};

}  // namespace epochwall::sequencer
