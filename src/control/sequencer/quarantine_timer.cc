#include "control/sequencer/quarantine_timer.h"

namespace epochwall::sequencer {
namespace {

constexpr Duration kCheckInterval = 2s;
// Between the slices of one check. A slice that ends quarantines is followed by the longer one.
constexpr Duration kSliceInterval = 1ms;
constexpr Duration kBacklogSliceInterval = 100ms;
constexpr size_t kQuarantinesPerSlice = 1'000;

}  // namespace

Instant QuarantineTimer::Poll(Instant now) {
  if (undo_count_ != log_.undo_count() || !log_.IsActive()) timers_.clear();
  undo_count_ = log_.undo_count();
  if (!log_.IsActive()) return Instant::max();
  if (now >= next_slice_time_) CheckSlice(now);
  // Without timers it sets no deadline, because each heartbeat polls it.
  return timers_.empty() ? Instant::max() : next_slice_time_;
}

void QuarantineTimer::CheckSlice(Instant now) {
  api::Catalog& catalog = log_.replica().catalog();
  const std::vector<api::Quarantine> slice = api::ListQuarantines(catalog.GetRows(), cursor_, kQuarantinesPerSlice);
  auto timer = cursor_ ? timers_.upper_bound(cursor_->Encode()) : timers_.begin();
  std::vector<api::Quarantine> expired;
  for (const api::Quarantine& quarantine : slice) {
    const std::string key = quarantine.address.Encode();
    while (timer != timers_.end() && timer->first < key) timer = timers_.erase(timer);
    timer = timers_.try_emplace(timer, key);
    Timer& state = (timer++)->second;
    if (state.quarantine != quarantine) state = {quarantine, catalog.GetHeadEpoch()};
    if (state.epoch <= log_.replicator().committed_epoch())
      state.end_time = std::min(state.end_time, now + api::kQuarantineDuration);
    if (state.end_time <= now) expired.push_back(quarantine);
  }
  cursor_ = slice.size() == kQuarantinesPerSlice ? std::optional(slice.back().address) : std::nullopt;
  if (!cursor_) timers_.erase(timer, timers_.end());
  next_slice_time_ = now + (!expired.empty() ? kBacklogSliceInterval : cursor_ ? kSliceInterval : kCheckInterval);
  if (!expired.empty() && log_.CanExecute(now) && !log_.IsOutOfSpace() && log_.replicator().CanCommit(now)) {
    if (std::optional<proto::LogRecord> record = catalog.EndQuarantines(expired)) log_.Append(now, *std::move(record));
  }
}

}  // namespace epochwall::sequencer
