// A controller that is not active: follows the log by polling the store, and decides when to take over.
#pragma once

#include "control/sequencer/catalog_replica.h"
#include "control/sequencer/failure_detector.h"
#include "control/sequencer/read_ahead.h"
#include "protocol/replication/replicator.h"

namespace epochwall::sequencer {

// What the latest calls have shown about the store.
struct StoreHealth {
  std::optional<Instant> response_time;
  bool is_out_of_space = false;
};

enum class TakeoverCause {
  kVacancy,    // The head names this controller or none.
  kRequest,    // The active controller cannot reach the relays.
  kExit,       // It has resigned, or its process has ended.
  kSilence,    // It neither writes the head nor answers on its link.
  kStall,      // It has not written the head for the whole grace period.
  kIsolation,  // It writes the head, but a majority of the controllers cannot reach it.
};

class Standby {
 public:
  // Whether the named controller has stopped answering this one directly.
  using SilenceCheck = std::function<bool(const std::string& controller_name)>;

  // Passes the records that it reads to `replica` and `replicator`. The two functions may be empty, and
  // `worker` null.
  Standby(std::string controller_name, SilenceCheck is_controller_silent,
          std::function<bool()> is_active_controller_isolated, LogStore& store, StoreHealth& store_health,
          CatalogReplica& replica, replication::Replicator& replicator, replication::Worker* worker);

  // If there is a cause, the owner should write the head now, in place of calling Poll.
  std::optional<TakeoverCause> FindDueTakeover(Instant now) const {
    return now >= GetNextCallTime() && reads_.empty() && !replica_.HasDeferredRows() ? FindTakeoverCause(now)
                                                                                     : std::nullopt;
  }
  // Consumes a finished read, or starts a read or a barrier if one is due, and returns when to call again.
  Instant Poll(Instant now);
  // `result` is that of a write that did not take effect.
  void AdoptCurrentHead(Instant now, StoreWriteResult result);
  // The named controller writes no more. A wrong report costs one takeover.
  void NoteControllerExit(Instant now, std::string controller_name);
  // Ends all takeovers by this controller.
  void Resign() { is_resigning_ = true; }
  // Whether reads have just shown the head advancing, so that etcd cannot have restarted from older disks since.
  bool HasSeenRecentWrite(Instant now) const;
  // The active controller goes on writing, but does not answer this one.
  bool IsActiveControllerUnreachable() const;

  bool is_resigning() const { return is_resigning_; }
  FailureDetector& failure_detector() { return failure_detector_; }

 private:
  Instant GetNextCallTime() const { return has_outstanding_barrier_ ? Instant::max() : next_call_time_; }
  std::optional<TakeoverCause> FindTakeoverCause(Instant now) const;
  bool IsActiveControllerSilent() const;
  bool HasActiveControllerExited(Instant now) const;
  Instant GetNextReadTime(Instant now) const;
  void HandleRead(Instant now, StoreReadResult result);
  void UpdateReplicator(Instant now, CatalogReplica::Progress progress);
  void HandleBarrier(Instant now, StoreWriteResult result);

  std::string controller_name_;
  SilenceCheck is_controller_silent_;
  std::function<bool()> is_active_controller_isolated_;
  LogStore& store_;
  StoreHealth& store_health_;
  CatalogReplica& replica_;
  replication::Replicator& replicator_;
  replication::Worker* worker_;
  FailureDetector failure_detector_;
  ReadAhead reads_{store_, replica_};
  bool has_outstanding_barrier_ = false;
  bool is_resigning_ = false;
  Instant next_call_time_ = Instant::min();
  Instant read_start_time_ = Instant::min();  // Of the last consumed read.
  Instant head_advance_time_ = Instant::min();
  std::optional<Instant> silence_start_time_;  // Of the link to the active controller.
  std::string exited_controller_;
  Instant exit_time_ = Instant::min();
};

}  // namespace epochwall::sequencer
