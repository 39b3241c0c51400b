// Gives a member a long election timeout while the disks are slow, or the short one elects no leader.
//
// A vote is synced before it is sent, so with slow disks it arrives after its candidate has timed out. A timeout that
// is always long would slow every failover. etcd reads it only at its start, so each change restarts the member.
#pragma once

#include <optional>

#include "control/etcd/client.h"
#include "control/etcd/member.h"

namespace epochwall::etcd {

class ElectionTuner {
 public:
  ElectionTuner(const Member& member, EventLoop& loop, Client& client)
      : member_(member), loop_(loop), client_(client) {}

  // `status` is the member's own, if it has answered. Returns whether it must restart with the other timeout.
  bool NeedsRestart(const std::optional<rpc::StatusResponse>& status);

  // Returns false if the member still leads.
  bool GiveUpLeadership(const rpc::StatusResponse& status);

 private:
  struct Sample {
    Instant time;
    bool has_leader = false;
    double leader_change_count = 0;
    double sync_count = 0;
    double sync_seconds = 0;
  };

  std::optional<Sample> FetchSample();
  bool HaveDisksStayedSlow(const rpc::StatusResponse& status);
  bool IsCommitFast(int member_index);
  bool HaveElectionsFailed();
  bool HaveDisksRecovered();

  const Member& member_;
  EventLoop& loop_;
  Client& client_;
  Instant next_check_time_ = BootClock::now();
  std::optional<Sample> first_sample_;  // Since the member last had a leader.
  std::optional<Sample> last_sample_;   // With a leader.
  std::optional<Instant> slow_period_start_;
  int fast_check_count_ = 0;
};

}  // namespace epochwall::etcd
