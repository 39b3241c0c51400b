// Notices that this relay has lost a controller that other relays still hear.
//
// Such a relay still gets edits and leases from the others, but reports, queries and placement requests no longer
// pass through it, so its switches should move. While no relay hears a controller, moving gains nothing.
#pragma once

#include <algorithm>
#include <utility>

#include "proto/control.pb.h"

namespace epochwall::relay {

// It counts the relay's periodic rounds instead of time, so that the relay's own stall does not count.
class ControllerMonitor {
 public:
  void HandleControllerMessage(const proto::ControlMessage& message) {
    missed_round_count_ = 0;
    if (message.has_working_controller()) remaining_round_count_ = kHeartbeatRoundCount;
  }
  void HandleRelayAnswer(const proto::ControlMessage& answer) { has_peer_report_ |= answer.has_working_controller(); }
  void StartRound() {
    remaining_round_count_ = std::max(remaining_round_count_ - 1, 0);
    missed_round_count_ += std::exchange(has_peer_report_, false) ? 1 : -1;
    missed_round_count_ = std::clamp(missed_round_count_, 0, 2 * kMissedRoundLimit);
  }

  bool HasWorkingController() const { return remaining_round_count_ > 0; }
  bool HasLostController() const { return missed_round_count_ >= kMissedRoundLimit; }

 private:
  static constexpr int kHeartbeatRoundCount = 2;
  // Outlasts the peers' reports of a controller that has died, and leaves time to move before the enforcement deadline.
  static constexpr int kMissedRoundLimit = 7;

  int remaining_round_count_ = 0;
  int missed_round_count_ = 0;
  bool has_peer_report_ = false;
};

}  // namespace epochwall::relay
