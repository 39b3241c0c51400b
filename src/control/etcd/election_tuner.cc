#include "control/etcd/election_tuner.h"

#include <fmt/format.h>

#include <algorithm>
#include <charconv>

#include "common/http_client.h"

namespace epochwall::etcd {
namespace {

constexpr Duration kCheckInterval = 500ms;
constexpr Duration kCallTimeout = 1s;
constexpr Duration kMinLeaderlessDuration = 4s;
constexpr int kMinFailedElectionCount = 3;
constexpr Duration kMaxFastCommitLatency = 100ms;
// The members return to the short timeout in the order of their indexes. One's restart makes the others count anew.
constexpr int kMinFastCheckCount = 10;
constexpr int kFastCheckCountPerIndex = 5;
// They take the long timeout in the same way, but the leader last: only a successor that has it can be elected.
constexpr Duration kSlowPeriodPerRank = 5s;

// Returns -1 if `page` lacks the metric.
double ReadEtcdMetric(std::string_view page, std::string_view name) {
  const std::string prefix = fmt::format("\netcd_{} ", name);
  double value = -1;
  if (const size_t offset = page.find(prefix); offset != std::string_view::npos) {
    std::from_chars(page.data() + offset + prefix.size(), page.data() + page.size(), value);
  }
  return value;
}

}  // namespace

bool ElectionTuner::NeedsRestart(const std::optional<rpc::StatusResponse>& status) {
  const bool has_leader = status && status->leader() != 0;
  has_leader ? first_sample_.reset() : slow_period_start_.reset();
  if (BootClock::now() < next_check_time_) return false;
  next_check_time_ = BootClock::now() + kCheckInterval;
  if (member_.GetElectionTimeout() < kLongElectionTimeout)
    return has_leader ? HaveDisksStayedSlow(*status) && GiveUpLeadership(*status) : HaveElectionsFailed();
  if (!member_.has_long_election_timeout()) return false;
  fast_check_count_ = has_leader && HaveDisksRecovered() ? fast_check_count_ + 1 : 0;
  return fast_check_count_ >= kMinFastCheckCount + kFastCheckCountPerIndex * member_.index() &&
         GiveUpLeadership(*status);
}

// etcd serves its metrics before its first leader, unlike Status.
std::optional<ElectionTuner::Sample> ElectionTuner::FetchSample() {
  const std::string& address = member_.config().monitoring_address();
  if (address.empty()) return std::nullopt;
  HttpClient client(
      loop_, {.server = Endpoint::ParseField("monitoring_address", address), .local_address = member_.local_address()});
  const std::string page = client.SendAndWait({"GET", "/metrics"}, kCallTimeout).body;
  const double has_leader = ReadEtcdMetric(page, "server_has_leader");
  if (has_leader < 0) return std::nullopt;
  return Sample{BootClock::now(), has_leader != 0, ReadEtcdMetric(page, "server_leader_changes_seen_total"),
                ReadEtcdMetric(page, "disk_wal_fsync_duration_seconds_count"),
                ReadEtcdMetric(page, "disk_wal_fsync_duration_seconds_sum")};
}

// Commits are slow only if a majority's disks are. A single slow member prevents no election, and its long timeout
// would delay one.
bool ElectionTuner::HaveDisksStayedSlow(const rpc::StatusResponse& status) {
  if (IsCommitFast(member_.index())) {
    last_sample_.reset();
    slow_period_start_.reset();
    return false;
  }
  const std::optional<Sample> previous = std::exchange(last_sample_, FetchSample());
  const bool are_syncs_slow =
      previous && last_sample_ &&
      last_sample_->sync_seconds - previous->sync_seconds >
          ToSeconds(member_.GetElectionTimeout()) * (last_sample_->sync_count - previous->sync_count);
  const auto is_voting = [this](int index) {
    const auto other = client_.CallAndWait(index, kStatus, {}, kCallTimeout);
    return other && other->leader() != 0 && !other->is_learner();
  };
  const std::vector<int> other_indexes = member_.ListOtherIndexes();
  if (!are_syncs_slow || other_indexes.size() < 2 || !std::ranges::all_of(other_indexes, is_voting)) {
    slow_period_start_.reset();
    return false;
  }
  if (!slow_period_start_) slow_period_start_ = BootClock::now();
  const int rank = IsLeader(status) ? member_.config().etcd().members_size() : member_.index();
  return BootClock::now() >= *slow_period_start_ + (rank + 1) * kSlowPeriodPerRank;
}

bool ElectionTuner::IsCommitFast(int member_index) {
  const Instant start_time = BootClock::now();
  return client_.CallAndWait(member_index, kDeleteRange, MakeBarrierRequest(), kCallTimeout) &&
         BootClock::now() - start_time < kMaxFastCommitLatency;
}

// Without a leader, etcd syncs only a new term or vote. A term begins only after a majority has answered the pre-vote,
// so a member that is cut off or in a minority syncs nothing.
bool ElectionTuner::HaveElectionsFailed() {
  const std::optional<Sample> sample = FetchSample();
  // A busy member may not answer. leader_change_count shows any leader in between.
  if (!sample || sample->has_leader) return false;
  if (!first_sample_ || sample->leader_change_count != first_sample_->leader_change_count) {
    first_sample_ = sample;
    return false;
  }
  // Syncs that are spread over a long partition are no series of elections.
  const bool has_failed = sample->sync_count >= first_sample_->sync_count + kMinFailedElectionCount;
  if (!has_failed && sample->time >= first_sample_->time + 3 * kMinLeaderlessDuration) first_sample_ = sample;
  return has_failed && sample->time >= first_sample_->time + kMinLeaderlessDuration;
}

// Every member must be up, so the others keep a quorum during the restart.
bool ElectionTuner::HaveDisksRecovered() {
  return std::ranges::all_of(member_.ListAllIndexes(), [this](int index) { return IsCommitFast(index); });
}

bool ElectionTuner::GiveUpLeadership(const rpc::StatusResponse& status) {
  if (!IsLeader(status)) return true;
  return std::ranges::any_of(member_.ListOtherIndexes(), [this](int index) {
    const auto other = client_.CallAndWait(index, kStatus, {}, kCallTimeout);
    if (!other) return false;
    rpc::MemberRequest request;
    request.set_id(other->header().member_id());
    return client_.CallAndWait(member_.index(), kMoveLeader, request, kCallTimeout).has_value();
  });
}

}  // namespace epochwall::etcd
