#include "control/etcd/maintenance.h"

#include <fcntl.h>
#include <unistd.h>

#include <algorithm>
#include <csignal>
#include <map>
#include <thread>
#include <utility>

#include "common/config_file.h"
#include "common/files.h"
#include "common/logging.h"
#include "control/etcd/bootstrap.h"
#include "control/etcd/client.h"
#include "control/etcd/disk_stamp.h"
#include "control/etcd/election_tuner.h"
#include "control/etcd/log_trimmer.h"
#include "control/etcd/membership.h"
#include "control/etcd/peer_survey.h"
#include "control/etcd/removed_nodes.h"
#include "control/etcd/restore_lock.h"
#include "control/etcd/revocation_list.h"

namespace epochwall::etcd {
namespace {

constexpr Duration kCallTimeout = 1s;
constexpr Duration kSlowCommitTimeout = 10s;
constexpr Duration kLeaveTimeout = 15s;
constexpr Duration kStartupInterval = 50ms;
constexpr Duration kSteadyInterval = 1s;
constexpr Duration kComparisonTimeout = 200ms;  // A silent member must not delay the next stamp much.
constexpr Duration kRemovalCheckInterval = 3s;
constexpr Duration kDefragmentTimeout = 60s;
// etcd allocates its log in 64 MiB files, one in advance, and grows its database in 16 MiB steps.
constexpr int64_t kAlarmFreeBytes = int64_t{192} << 20;
constexpr int64_t kResumeFreeBytes = int64_t{256} << 20;

class Maintenance {
 public:
  Maintenance(const Member& member, const Arguments& arguments)
      : member_(member),
        arguments_(arguments),
        config_(member.config()),
        client_(loop_, config_.etcd().members(), config_.tls(), member.local_address()) {}

  // Returns the time until the next step.
  Duration RunStep() {
    client_.ReconnectAfterRotation();
    const auto status = CallSelf(kStatus, {});
    if (CanRestart(arguments_, etcd_process_id_) && election_tuner_.NeedsRestart(status)) SwitchElectionTimeout();
    CheckRemoval(status && status->leader() != 0);
    if (!status) {
      client_.Reconnect();
      return kStartupInterval;
    }
    // MemberPromote can take effect after its timeout.
    if (has_requested_promotion_ && !status->is_learner()) LogPromotion(status->header().member_id());
    EndBootstrap(member_);
    if (!HasSpaceAlarm(*status) && !status->is_learner()) CreateReplayBarrier();
    AdvanceDiskStamp(*status);
    if (status->is_learner()) {
      if (!HasSpaceToVote()) return kSteadyInterval;
      RequestPromotion(status->header().member_id());
      return kStartupInterval;
    }
    if (status->leader() != 0) restore_lock_watchdog_.CheckLock(client_, member_.index());
    if (status->leader() != 0) ApplyRemovals(*status);
    CheckRevision();
    ManageSpaceAlarm(*status);
    if (IsLeader(*status) && !status->errors().empty()) log_trimmer_.DeleteObsoleteKeys(client_, member_.index());
    return kSteadyInterval;
  }

 private:
  template <typename Request, typename Response>
  std::optional<Response> CallSelf(Method<Request, Response> method, const Request& request,
                                   Duration timeout = kCallTimeout) {
    return client_.CallAndWait(member_.index(), method, request, timeout);
  }

  int64_t GetFreeBytes() const { return static_cast<int64_t>(std::filesystem::space(config_.state_dir()).available); }

  // A voter without it would stop every write by its alarm.
  bool HasSpaceToVote() {
    const int64_t free_bytes = GetFreeBytes();
    const bool has_space = free_bytes >= kAlarmFreeBytes;
    if (std::exchange(has_space_to_vote_, has_space) && !has_space)
      spdlog::error("only {} MiB are free in {}: staying a learner", free_bytes >> 20, config_.state_dir());
    return has_space;
  }

  // etcd itself would promote a learner that has 90% of the log. But a member serves Status only once it has applied
  // its own announcement, which follows every earlier entry.
  void RequestPromotion(uint64_t member_id) {
    has_requested_promotion_ = true;
    rpc::MemberRequest request;
    request.set_id(member_id);
    for (const int index : member_.ListOtherIndexes()) {
      if (!client_.CallAndWait(index, kMemberPromote, request, kCallTimeout)) continue;
      LogPromotion(member_id);
      return;
    }
  }

  void LogPromotion(uint64_t member_id) {
    if (!std::exchange(is_promotion_logged_, true)) spdlog::info("learner {:x} has caught up and now votes", member_id);
  }

  // The disk is written first, so the published counter exceeds the disk's only if the disk went back in time.
  void AdvanceDiskStamp(const rpc::StatusResponse& status) {
    const rpc::ResponseHeader& header = status.header();
    auto published = FetchStampCounters(client_, member_.index(), kCallTimeout);
    if (!published) return;
    const DiskStamp previous = ReadDiskStamp(config_.state_dir());
    if (previous.published.GetBase() > published->GetBase() && !HasSpaceAlarm(status))
      CallSelf(kPut, MakePublishBaseRequest(previous.published.GetBase()));
    published->Merge(previous.published);
    const uint64_t counter = 1 + std::max({previous.counter, published->GetCounter(config_.name()),
                                           published->GetBase() + static_cast<uint64_t>(header.revision())});
    WriteDiskStamp(config_.state_dir(),
                   {.counter = counter, .member_id = header.member_id(), .is_original = true, .published = *published});
    if (!HasSpaceAlarm(status)) CallSelf(kPut, MakePublishRequest(config_.name(), counter));
  }

  // A member replays its log from the last entry that changed a key, and during an alarm only a deletion can. So
  // deleting this key before the alarm ends keeps the puts that were refused until then from being replayed.
  std::string GetReplayBarrierKey() const { return kReplayBarrierPrefix + config_.name(); }

  void CreateReplayBarrier() {
    if (has_replay_barrier_) return;
    rpc::PutRequest request;
    request.set_key(GetReplayBarrierKey());
    has_replay_barrier_ = CallSelf(kPut, request).has_value();
  }

  bool DeleteReplayBarrier() {
    has_replay_barrier_ = false;
    rpc::DeleteRangeRequest request;
    request.set_key(GetReplayBarrierKey());
    return CallSelf(kDeleteRange, request, kSlowCommitTimeout).has_value();
  }

  // Every member does this, because a removed one may be down. One that runs gets time to leave by itself.
  void ApplyRemovals(const rpc::StatusResponse& status) {
    const auto names = FetchRemovedNodes(client_, member_.index(), kCallTimeout);
    const auto list = names && !names->empty() ? CallSelf(kMemberList, {}) : std::nullopt;
    if (!list) return;
    if (names->contains(config_.name())) return Leave(status, *list);
    const auto removed = std::ranges::find_if(list->members(), [&](const rpc::Member& listed) {
      return names->contains(listed.name()) && listed.id() != status.leader();
    });
    if (removed == list->members().end()) return forced_removal_time_.reset();
    if (!forced_removal_time_) forced_removal_time_ = BootClock::now() + kLeaveTimeout;
    if (!IsVoting(*removed) || BootClock::now() >= *forced_removal_time_) RemoveMember(removed->id());
  }

  // etcd 3.4 can panic on a read while it shuts down after its removal, so it is killed first. Only if the others have
  // no majority without it does its removal come first. A leader hands over, so that no election follows.
  void Leave(const rpc::StatusResponse& status, const rpc::MemberListResponse& list) {
    if (!election_tuner_.GiveUpLeadership(status)) return;
    const uint64_t own_id = status.header().member_id();
    const auto voter_count = std::ranges::count(list.members(), false, &rpc::Member::is_learner);
    const auto other_count = std::ranges::count_if(
        list.members(), [&](const rpc::Member& listed) { return listed.id() != own_id && IsVoting(listed); });
    const bool can_restart = CanRestart(arguments_, etcd_process_id_);
    if ((2 * other_count <= voter_count || !can_restart) && !RemoveMember(own_id)) return;
    if (can_restart) RestartMember(arguments_, etcd_process_id_);
  }

  bool IsVoting(const rpc::Member& listed) {
    const std::optional<int> index = member_.FindIndex(listed.peer_urls(0));
    const auto status = index ? client_.CallAndWait(*index, kStatus, {}, kCallTimeout) : std::nullopt;
    return status && status->leader() != 0 && !status->is_learner();
  }

  bool RemoveMember(uint64_t member_id) {
    spdlog::info("removing member {:x}, as the operator has requested", member_id);
    rpc::MemberRequest request;
    request.set_id(member_id);
    return CallSelf(kMemberRemove, request, kSlowCommitTimeout).has_value();
  }

  bool IsRemoved() {
    DiskStamp stamp = ReadDiskStamp(config_.state_dir());
    // The stamp gets its member_id from Status, which etcd answers only once it has had a quorum.
    if (stamp.HasNeverServed()) {
      TlsContext tls(config_.tls());
      stamp.member_id = FetchOwnMemberId(loop_, tls, member_);
    }
    return std::ranges::any_of(member_.ListOtherIndexes(),
                               [&](int index) { return MembershipClient(member_, client_).IsRemoved(index, stamp); });
  }

  // A member of an earlier cluster finds no leader, and etcd itself would wait for ever.
  void CheckRemoval(bool has_leader) {
    if (!has_leader && BootClock::now() < next_removal_check_) return;
    if (!has_leader && IsRemoved()) EndMember("a quorum of the other members has replaced this one");
    next_removal_check_ = BootClock::now() + kRemovalCheckInterval;
  }

  // Each member evaluates a transaction's comparison on its own copy. One whose copy is damaged skips writes that it
  // has voted for, and from then on gives each write another revision than the others do.
  void CheckRevision() {
    rpc::RangeRequest request;
    request.set_key(MakePublishRequest(config_.name(), 0).key());
    request.set_serializable(true);
    const auto own = CallSelf(kRange, request);
    if (!own || own->kvs().empty()) return;
    std::map<int64_t, int> member_counts;  // Of voters, by their revision of this member's latest stamp.
    for (const int index : member_.ListOtherIndexes()) {
      const auto other = client_.CallAndWait(index, kRange, request, kComparisonTimeout);
      if (!other || other->kvs().empty() || other->kvs(0).value() != own->kvs(0).value()) continue;
      const int64_t revision = other->kvs(0).mod_revision();
      if (revision == own->kvs(0).mod_revision()) return;
      spdlog::error("a write has revision {} here and {} on {}: one of the databases is damaged",
                    own->kvs(0).mod_revision(), revision, config_.etcd().members(index).name());
      const auto list = CallSelf(kMemberList, {});
      const auto is_this_voter = [&](const rpc::Member& each) {
        return !each.is_learner() && each.name() == config_.etcd().members(index).name();
      };
      if (!list || std::ranges::none_of(list->members(), is_this_voter)) continue;
      if (2 * ++member_counts[revision] > std::ranges::count(list->members(), false, &rpc::Member::is_learner))
        EndMember("its database differs from the majority's");
    }
  }

  // A failure is only logged, because the other steps must go on.
  void SwitchElectionTimeout() try {
    if (member_.has_long_election_timeout()) {
      spdlog::info("commits are fast again: restarting with the configured election timeout");
      std::filesystem::remove(member_.GetLongElectionMarkerFile());
    } else {
      spdlog::warn("the disks are slow, or elections keep failing: restarting with an election timeout of {} ms",
                   kLongElectionTimeout / 1ms);
      OpenFile(member_.GetLongElectionMarkerFile(), O_WRONLY | O_CREAT | O_CLOEXEC);
    }
    RestartMember(arguments_, etcd_process_id_);
  } catch (const std::system_error& error) {
    spdlog::error("cannot restart etcd: {}", error.what());
  }

  // A disk without a stamp counts as empty.
  [[noreturn]] void EndMember(std::string_view reason) {
    spdlog::critical("ending this member, which rejoins as a learner at its next start: {}", reason);
    RemoveDiskStamp(config_.state_dir());
    kill(etcd_process_id_, SIGKILL);
    _exit(1);
  }

  // The NOSPACE alarm, which etcd also raises at its quota, makes every member refuse writes until it is cleared.
  void ManageSpaceAlarm(const rpc::StatusResponse& status) {
    if (status.leader() == 0) return;  // `errors` then lists that too.
    const uint64_t member_id = status.header().member_id();
    const int64_t free_bytes = GetFreeBytes();
    // Also beside another member's alarm, which that member may clear at any time.
    if (free_bytes < kAlarmFreeBytes && !HasOwnSpaceAlarm(status)) {
      spdlog::error("only {} MiB are free in {}: refusing writes", free_bytes >> 20, config_.state_dir());
      SetSpaceAlarm(rpc::AlarmRequest::ACTIVATE, member_id);
    }
    if (status.errors().empty() || free_bytes < kResumeFreeBytes) return;
    const int64_t resume_bytes = member_.GetQuotaBytes() / 10 * 9;
    if (status.db_size() < resume_bytes) {
      ClearSpaceAlarms(member_id);
    } else if (status.db_size_in_use() < resume_bytes && free_bytes > status.db_size_in_use() + kAlarmFreeBytes) {
      Defragment(status);
    } else if (HasOwnSpaceAlarm(status)) {
      RefreshSizeInUse();
    }
  }

  // etcd counts freed pages only at a later commit, and during an alarm only alarms can be written. Beside this
  // member's alarm, another one changes nothing.
  void RefreshSizeInUse() {
    constexpr uint64_t kUnusedMemberId = 1;
    SetSpaceAlarm(rpc::AlarmRequest::ACTIVATE, kUnusedMemberId);
    SetSpaceAlarm(rpc::AlarmRequest::DEACTIVATE, kUnusedMemberId);
  }

  bool HasOwnSpaceAlarm(const rpc::StatusResponse& status) {
    const auto alarms = status.errors().empty() ? std::nullopt : CallSelf(kAlarm, {});
    return alarms &&
           std::ranges::count(alarms->alarms(), status.header().member_id(), &rpc::AlarmResponse::Alarm::member_id) > 0;
  }

  // etcd before 3.4.38 can corrupt its database if it installs a snapshot meanwhile, so the member must be caught up.
  void Defragment(const rpc::StatusResponse& status) {
    if (!CallSelf(kDeleteRange, MakeBarrierRequest())) return;
    spdlog::warn("defragmenting: {} of {} MiB are in use", status.db_size_in_use() >> 20, status.db_size() >> 20);
    CallSelf(kDefragment, {}, kDefragmentTimeout);
  }

  // Clears this member's alarm, and those of members that have since been replaced.
  void ClearSpaceAlarms(uint64_t member_id) {
    const auto alarms = CallSelf(kAlarm, {});
    const auto list = CallSelf(kMemberList, {});
    if (!alarms || !list) return;
    for (const auto& alarm : alarms->alarms()) {
      const bool is_listed = std::ranges::count(list->members(), alarm.member_id(), &rpc::Member::id) > 0;
      if (alarm.alarm() != rpc::NOSPACE || (alarm.member_id() != member_id && is_listed)) continue;
      if (!DeleteReplayBarrier()) return;
      spdlog::info("space is available again: clearing the alarm of member {:x}", alarm.member_id());
      SetSpaceAlarm(rpc::AlarmRequest::DEACTIVATE, alarm.member_id());
    }
  }

  void SetSpaceAlarm(rpc::AlarmRequest::Action action, uint64_t member_id) {
    rpc::AlarmRequest request;
    request.set_action(action);
    request.set_member_id(member_id);
    request.set_alarm(rpc::NOSPACE);
    CallSelf(kAlarm, request);
  }

  const Member& member_;
  const Arguments& arguments_;
  const proto::NodeConfig& config_;
  EventLoop loop_;
  Client client_;
  RestoreLockWatchdog restore_lock_watchdog_;
  LogTrimmer log_trimmer_;
  ElectionTuner election_tuner_{member_, loop_, client_};
  bool has_space_to_vote_ = true;
  bool has_requested_promotion_ = false;
  bool is_promotion_logged_ = false;
  bool has_replay_barrier_ = false;
  std::optional<Instant> forced_removal_time_;
  pid_t etcd_process_id_ = getppid();
  Instant next_removal_check_ = BootClock::now() + kRemovalCheckInterval;
};

}  // namespace

// etcd learns of added and removed members through its log, so it need not restart for them.
void RunMaintenance(const Member& initial_member, const Arguments& arguments) {
  Member member = initial_member;
  std::optional<Maintenance> maintenance;
  std::optional<std::set<uint64_t>> revoked_serials;
  while (true) {
    Duration interval = kSteadyInterval;
    try {
      if (!maintenance) maintenance.emplace(member, arguments);
      interval = maintenance->RunStep();
      if (interval == kSteadyInterval) {
        const proto::NodeConfig config = ReadConfigFile(arguments.config_file);
        if (member.ReplaceMembers(config.etcd().members())) maintenance.reset();
        const std::set<uint64_t> serials = ReadRevokedSerials(config);
        if (serials != revoked_serials) WriteRevocationList(member.config(), serials);
        revoked_serials = serials;
      }
    } catch (const std::exception& error) {
      spdlog::error("etcd maintenance failed: {}", error.what());
    }
    std::this_thread::sleep_for(interval);
  }
}

}  // namespace epochwall::etcd
