#include "control/controller/leader_placement.h"

#include <algorithm>

#include "common/logging.h"

namespace epochwall::controller {
namespace {

constexpr Duration kCheckInterval = 1s;
// A transfer holds up writes for a moment, so it waits until any failover is over and the member has caught up.
constexpr int kRequiredCheckCount = 5;
// If the member loses the leadership again or cannot take it, something is wrong with it.
constexpr int kPenaltyCheckCount = 60;

}  // namespace

LeaderPlacement::LeaderPlacement(Daemon& daemon, EtcdStore& store, const sequencer::ReplicatedLog& log)
    : store_(store), log_(log), timer_(daemon.loop()) {
  if (const std::optional<int> local_index = store.local_member_index()) {
    timer_.StartPeriodic(kCheckInterval, [this, local_index] { CheckLeader(*local_index); });
  }
}

void LeaderPlacement::CheckLeader(int local_index) {
  const auto& statuses = store_.member_statuses();
  const auto& local = statuses[local_index];
  const auto leader =
      std::ranges::find_if(statuses, [](const auto& status) { return status && etcd::IsLeader(*status); });
  const bool is_movable = log_.IsActive() && !log_.IsOutOfSpace() && local && !local->is_learner() &&
                          leader != statuses.end() && local->leader() == (*leader)->leader() && !etcd::IsLeader(*local);
  stable_check_count_ = is_movable ? stable_check_count_ + 1 : std::min(stable_check_count_ + 1, 0);
  if (stable_check_count_ < kRequiredCheckCount) return;

  stable_check_count_ = -kPenaltyCheckCount;
  spdlog::info("moving etcd's leadership to {}", store_.client().members()[local_index].name());
  etcd::rpc::MemberRequest request;
  request.set_id(local->header().member_id());
  store_.client().Call(leader - statuses.begin(), etcd::kMoveLeader, request, kCheckInterval,
                       [](const etcd::CallStatus&, const auto&) {});
  store_.StartLeaderSearch();
}

}  // namespace epochwall::controller
