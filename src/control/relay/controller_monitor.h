// Notices that this relay has lost a controller that other relays still hear.
//
// Such a relay still gets edits and leases from the others, but reports, queries and placement requests need one of
// them as a proxy, so its switches should move. While no relay hears a controller, moving gains nothing.
#pragma once

#include <algorithm>
#include <utility>

#include "proto/control.pb.h"
#include "protocol/replication/link.h"

namespace epochwall::relay {

// It counts the relay's periodic rounds instead of time, so that the relay's own stall does not count.
class ControllerMonitor {
 public:
  void HandleControllerMessage(const proto::ControlMessage& message) {
    missed_round_count_ = 0;
    if (message.has_working_controller()) remaining_round_count_ = kHeartbeatRoundCount;
  }
  void HandleRelayAnswer(replication::LinkId link, const proto::ControlMessage& answer) {
    if (!answer.has_working_controller()) return;
    if (reporting_link_ == replication::LinkId::kNone || link == proxy_link_) reporting_link_ = link;
  }
  void StartRound() {
    remaining_round_count_ = std::max(remaining_round_count_ - 1, 0);
    const bool has_peer_report = reporting_link_ != replication::LinkId::kNone;
    if (has_peer_report) proxy_link_ = std::exchange(reporting_link_, replication::LinkId::kNone);
    missed_round_count_ += has_peer_report ? 1 : -1;
    missed_round_count_ = std::clamp(missed_round_count_, 0, 2 * kMissedRoundLimit);
  }

  bool HasWorkingController() const { return remaining_round_count_ > 0; }
  bool HasLostController() const { return missed_round_count_ >= kMissedRoundLimit; }
  // The link to a relay that has heard the controller, or LinkId::kNone if this relay needs none. It may have closed.
  replication::LinkId GetProxyLink() const {
    return missed_round_count_ > kHeartbeatRoundCount ? proxy_link_ : replication::LinkId::kNone;
  }

 private:
  static constexpr int kHeartbeatRoundCount = 2;
  // Outlasts the peers' reports of a controller that has died, and leaves time to move before the enforcement deadline.
  static constexpr int kMissedRoundLimit = 7;

  int remaining_round_count_ = 0;
  int missed_round_count_ = 0;
  replication::LinkId reporting_link_ = replication::LinkId::kNone;  // In this round. The current proxy is preferred.
  replication::LinkId proxy_link_ = replication::LinkId::kNone;
};

}  // namespace epochwall::relay
