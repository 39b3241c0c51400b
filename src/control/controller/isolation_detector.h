// Decides when a standby replaces an active controller that still writes to etcd, but that the standbys cannot reach.
//
// The role must not move back and forth. So a majority of the controllers must hear this one and not the active one,
// which cannot also hold the other way round. And this one must reach the relays, or it would ask to be replaced.
//
// A takeover must name the current head, so it loses to overlapping writes. A busy active controller that may be
// isolated therefore pauses briefly. The others may just be down, so it does that at growing intervals.
#pragma once

#include "control/controller/request_router.h"

namespace epochwall::controller {

class IsolationDetector {
 public:
  IsolationDetector(Daemon& daemon, sequencer::ReplicatedLog& log, const RequestRouter& router);

  bool IsActiveControllerIsolated() const { return IsSuspected() && 2 * reached_relay_count_ > probes_.size(); }

 private:
  bool IsSuspected() const;
  void ProbeRelays();
  void PauseIfIsolated();

  Daemon& daemon_;
  sequencer::ReplicatedLog& log_;
  const RequestRouter& router_;
  std::vector<std::unique_ptr<MessageLink>> probes_;  // One for each relay, while there is a suspicion.
  size_t reached_relay_count_ = 0;
  Instant probe_time_;
  Epoch checked_epoch_ = 0;
  Instant next_pause_time_ = Instant::max();  // Instant::max() unless this controller is active and may be isolated.
  Duration pause_interval_{};
  Timer timer_;
};

}  // namespace epochwall::controller
