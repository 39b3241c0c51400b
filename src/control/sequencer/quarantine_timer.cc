#include "control/sequencer/quarantine_timer.h"

namespace epochwall::sequencer {
namespace {

constexpr Duration kCheckInterval = 2s;
constexpr Duration kBacklogCheckInterval = 100ms;
constexpr size_t kMaxQuarantinesPerEpoch = 1'000;

}  // namespace

Instant QuarantineTimer::Poll(Instant now) {
  if (undo_count_ != log_.undo_count() || !log_.IsActive()) timers_.clear();
  undo_count_ = log_.undo_count();
  if (!log_.IsActive()) return Instant::max();
  // Without timers it sets no deadline, because each heartbeat polls it.
  if (now < next_check_time_) return timers_.empty() ? Instant::max() : next_check_time_;
  next_check_time_ = now + kCheckInterval;
  api::Catalog& catalog = log_.replica().catalog();
  std::map<api::Quarantine, Timer> previous_timers = std::exchange(timers_, {});
  std::vector<api::Quarantine> expired;
  for (const api::Quarantine& quarantine : api::ListQuarantines(catalog.GetRows())) {
    Timer& timer = timers_[quarantine] =
        previous_timers.try_emplace(quarantine, Timer{catalog.GetHeadEpoch()}).first->second;
    if (timer.epoch <= log_.replicator().committed_epoch())
      timer.end_time = std::min(timer.end_time, now + api::kQuarantineDuration);
    if (timer.end_time <= now && expired.size() < kMaxQuarantinesPerEpoch) expired.push_back(quarantine);
  }
  if (!expired.empty()) next_check_time_ = now + kBacklogCheckInterval;
  if (!expired.empty() && log_.CanExecute(now) && !log_.IsOutOfSpace() && log_.replicator().CanCommit(now)) {
    if (std::optional<proto::LogRecord> record = catalog.EndQuarantines(expired)) log_.Append(now, *std::move(record));
  }
  return timers_.empty() ? Instant::max() : next_check_time_;
}

}  // namespace epochwall::sequencer
