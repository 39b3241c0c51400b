#include "control/sequencer/standby.h"

namespace epochwall::sequencer {
namespace {

constexpr Duration kReadInterval = 40ms;
constexpr Duration kFailoverReadInterval = 5ms;
// After this, the controller may be running again.
constexpr Duration kExitReportLifetime = 500ms;
// Gives precedence to a standby that has loaded the history.
constexpr Duration kIncompleteStandbyDelay = 10ms;
constexpr Duration kMaxRecentWriteAge = 500ms;
// A read that first went to a member which failed with the active controller is answered late. Its head counts from
// the read's start, but by at most this much, or each large read of a loading controller would cause a barrier.
constexpr Duration kMaxHeadChangeAge = 60ms;
constexpr Duration kUnreachableTimeout = 500ms;
constexpr Duration kDamagedStoreRetryInterval = 500ms;

}  // namespace

Standby::Standby(std::string controller_name, SilenceCheck is_controller_silent,
                 std::function<bool()> is_active_controller_isolated, LogStore& store, StoreHealth& store_health,
                 CatalogReplica& replica, replication::Replicator& replicator, replication::Worker* worker)
    : controller_name_(std::move(controller_name)),
      is_controller_silent_(std::move(is_controller_silent)),
      is_active_controller_isolated_(std::move(is_active_controller_isolated)),
      store_(store),
      store_health_(store_health),
      replica_(replica),
      replicator_(replicator),
      worker_(worker) {}

Instant Standby::Poll(Instant now) {
  if (replica_.HasDeferredRows()) {
    replica_.ApplyRows();
    return now;
  }
  if (now < GetNextCallTime()) return GetNextCallTime();
  if (reads_.empty() && failure_detector_.NeedsBarrier(now)) {
    has_outstanding_barrier_ = true;
    store_.Write({}, [this](Instant time, StoreWriteResult result) { HandleBarrier(time, std::move(result)); });
    return Instant::max();
  }
  reads_.StartReads(now);
  const Instant start_time = reads_.GetStartTime();
  std::optional<StoreReadResult> result = reads_.TakeResult();
  if (!result) return Instant::max();
  read_start_time_ = start_time;
  HandleRead(now, std::move(*result));
  return now;
}

std::optional<TakeoverCause> Standby::FindTakeoverCause(Instant now) const {
  if (is_resigning_ || !replica_.IsCaughtUp()) return std::nullopt;
  const proto::StoreHead& head = replica_.head().fields;
  if (head.active_controller().empty() || head.active_controller() == controller_name_) return TakeoverCause::kVacancy;
  if (head.requests_takeover()) return TakeoverCause::kRequest;
  // Without a read after the exit, the write would probably expect an outdated head.
  const Instant min_read_time = exit_time_ + (replica_.catalog().IsHistoryLoaded() ? 0ms : kIncompleteStandbyDelay);
  if (HasActiveControllerExited(now) && read_start_time_ >= min_read_time) return TakeoverCause::kExit;
  if (is_active_controller_isolated_ && IsActiveControllerUnreachable() && is_active_controller_isolated_())
    return TakeoverCause::kIsolation;
  const bool is_silent = IsActiveControllerSilent();
  if (!failure_detector_.HasFailed(now, is_silent)) return std::nullopt;
  return is_silent ? TakeoverCause::kSilence : TakeoverCause::kStall;
}

void Standby::NoteControllerExit(Instant now, std::string controller_name) {
  exited_controller_ = std::move(controller_name);
  exit_time_ = now;
  next_call_time_ = now;
}

bool Standby::HasActiveControllerExited(Instant now) const {
  return now < exit_time_ + kExitReportLifetime && replica_.head().fields.active_controller() == exited_controller_;
}

bool Standby::HasSeenRecentWrite(Instant now) const { return now < head_advance_time_ + kMaxRecentWriteAge; }

bool Standby::IsActiveControllerSilent() const {
  return is_controller_silent_ && is_controller_silent_(replica_.head().fields.active_controller());
}

bool Standby::IsActiveControllerUnreachable() const {
  return silence_start_time_ && head_advance_time_ >= *silence_start_time_ + kUnreachableTimeout &&
         IsActiveControllerSilent();
}

Instant Standby::GetNextReadTime(Instant now) const {
  if (HasActiveControllerExited(now)) return now + kFailoverReadInterval;
  return std::clamp(failure_detector_.GetSuspicionTime(), now + kFailoverReadInterval, now + kReadInterval);
}

void Standby::HandleRead(Instant now, StoreReadResult result) {
  if (result.is_ok) store_health_.response_time = now;
  const bool is_ok = result.is_ok;
  const uint64_t term = result.term;
  const std::string read_head = result.head;
  const uint64_t previous_sequence = replica_.head().fields.sequence();
  const std::string previous_controller = replica_.head().fields.active_controller();
  const bool was_caught_up = replica_.IsCaughtUp();
  UpdateReplicator(now, replica_.ConsumeRead(std::move(result), /*defers_rows=*/true));

  if (!IsActiveControllerSilent() || replica_.head().fields.active_controller() != previous_controller) {
    silence_start_time_.reset();
  } else if (!silence_start_time_) {
    silence_start_time_ = now;
  }
  const bool is_stale = !is_ok || read_head != replica_.head().bytes;
  if (replica_.head().fields.sequence() != previous_sequence) {
    failure_detector_.NoteHeadChange(std::max(read_start_time_, now - kMaxHeadChangeAge), term);
    store_health_.is_out_of_space = false;
    if (was_caught_up) head_advance_time_ = now;
  } else if (is_stale && failure_detector_.HasFailed(now)) {
    failure_detector_.NoteHeadChange(now);  // Repeats the barrier, which shows whether the store went back in time.
  }
  if (!replica_.problem().empty()) {
    store_.AvoidLastReadMember();
    next_call_time_ = now + kDamagedStoreRetryInterval;
  } else if (is_stale || (replica_.IsCaughtUp() && !FindTakeoverCause(now))) {
    next_call_time_ = GetNextReadTime(now);
  }
}

void Standby::UpdateReplicator(Instant now, CatalogReplica::Progress progress) {
  if (progress.has_loaded_checkpoint) {
    replica_.catalog().BuildIndexes(worker_, [&] {
      policy::Deltas snapshots;
      for (proto::ScopeDelta& snapshot : replica_.catalog().ExportSnapshots()) snapshots.Add(std::move(snapshot));
      replicator_.Reset(now, replica_.position(), snapshots);
    });
  }
  for (ParsedLogEntry& entry : progress.entries) {
    replicator_.Append(now, std::move(entry.records), {.parts = std::move(entry.parts)});
  }
}

void Standby::HandleBarrier(Instant now, StoreWriteResult result) {
  has_outstanding_barrier_ = false;
  if (result.status == StoreWriteResult::Status::kUnknown) {
    // Reads may still work, so let them load the catalog while etcd has no quorum.
    failure_detector_.NoteHeadChange(now);
    return;
  }
  store_health_.response_time = now;
  if (result.head == replica_.head().bytes) {
    failure_detector_.NoteBarrier(now);
  } else {
    AdoptCurrentHead(now, std::move(result));
  }
}

void Standby::AdoptCurrentHead(Instant now, StoreWriteResult result) {
  reads_.Clear();
  replica_.ConsumeCurrentHead(std::move(result.head));
  failure_detector_.NoteHeadChange(now, result.term);
}

}  // namespace epochwall::sequencer
