#include "control/etcd/maintenance.h"

#include <algorithm>
#include <thread>

#include "common/logging.h"
#include "control/etcd/client.h"
#include "control/etcd/disk_stamp.h"
#include "control/etcd/restore_lock.h"

namespace epochwall::etcd {
namespace {

constexpr Duration kCallTimeout = 1s;
constexpr Duration kStartupInterval = 50ms;
constexpr Duration kSteadyInterval = 1s;
constexpr Duration kDefragmentTimeout = 60s;
// etcd allocates its log in 64 MiB files, one in advance, and grows its database in 16 MiB steps.
constexpr int64_t kAlarmFreeBytes = int64_t{192} << 20;
constexpr int64_t kResumeFreeBytes = int64_t{256} << 20;

class Maintenance {
 public:
  explicit Maintenance(const Member& member)
      : member_(member),
        config_(member.config()),
        client_(loop_, config_.etcd().members(), config_.tls(), member.local_address()) {}

  // Returns the time until the next step.
  Duration RunStep() {
    const auto status = CallSelf(kStatus, {});
    if (!status) {
      client_.Reconnect();  // Also picks up rotated certificates.
      return kStartupInterval;
    }
    std::filesystem::remove(config_.etcd().bootstrap_marker_file());
    AdvanceDiskStamp(status->header());
    if (status->is_learner()) {
      RequestPromotion(status->header().member_id());
      return kStartupInterval;
    }
    if (status->leader() != 0) restore_lock_watchdog_.CheckLock(client_, member_.index());
    ManageSpaceAlarm(*status);
    return kSteadyInterval;
  }

 private:
  template <typename Request, typename Response>
  std::optional<Response> CallSelf(Method<Request, Response> method, const Request& request,
                                   Duration timeout = kCallTimeout) {
    return client_.CallAndWait(member_.index(), method, request, timeout);
  }

  // etcd itself would promote a learner that has 90% of the log. But a member serves Status only once it has applied
  // its own announcement, which follows every earlier entry.
  void RequestPromotion(uint64_t member_id) {
    rpc::MemberRequest request;
    request.set_id(member_id);
    for (const int index : member_.ListOtherIndexes()) {
      if (!client_.CallAndWait(index, kMemberPromote, request, kCallTimeout)) continue;
      spdlog::info("learner {:x} has caught up and now votes", member_id);
      return;
    }
  }

  // The disk is written first, so the published counter exceeds the disk's only if the disk went back in time.
  void AdvanceDiskStamp(const rpc::ResponseHeader& header) {
    const auto published = FetchStampCounters(client_, member_.index(), kCallTimeout);
    if (!published) return;
    const DiskStamp previous = ReadDiskStamp(config_.state_dir());
    const uint64_t counter =
        1 + std::max({previous.counter, previous.published.GetCounter(config_.name()),
                      published->GetCounter(config_.name()), static_cast<uint64_t>(header.revision())});
    WriteDiskStamp(config_.state_dir(),
                   {.counter = counter, .member_id = header.member_id(), .is_original = true, .published = *published});
    CallSelf(kPut, MakePublishRequest(config_.name(), counter));
  }

  // The NOSPACE alarm, which etcd also raises at its quota, makes every member refuse writes until it is cleared.
  void ManageSpaceAlarm(const rpc::StatusResponse& status) {
    if (status.leader() == 0) return;  // `errors` then lists that too.
    const uint64_t member_id = status.header().member_id();
    const auto free_bytes = static_cast<int64_t>(std::filesystem::space(config_.state_dir()).available);
    if (status.errors().empty()) {
      if (free_bytes >= kAlarmFreeBytes) return;
      spdlog::error("only {} MiB are free in {}: refusing writes", free_bytes >> 20, config_.state_dir());
      SetSpaceAlarm(rpc::AlarmRequest::ACTIVATE, member_id);
      return;
    }
    if (free_bytes < kResumeFreeBytes) return;
    const int64_t resume_bytes = member_.GetQuotaBytes() / 10 * 9;
    if (status.db_size() < resume_bytes) {
      ClearSpaceAlarms(member_id);
    } else if (status.db_size_in_use() < resume_bytes && free_bytes > status.db_size_in_use() + kAlarmFreeBytes) {
      Defragment(status);
    }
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
  const proto::NodeConfig& config_;
  EventLoop loop_;
  Client client_;
  RestoreLockWatchdog restore_lock_watchdog_;
};

}  // namespace

void RunMaintenance(const Member& member) {
  Maintenance maintenance(member);
  while (true) {
    Duration interval = kSteadyInterval;
    try {
      interval = maintenance.RunStep();
    } catch (const std::exception& error) {
      spdlog::error("etcd maintenance failed: {}", error.what());
    }
    std::this_thread::sleep_for(interval);
  }
}

}  // namespace epochwall::etcd
