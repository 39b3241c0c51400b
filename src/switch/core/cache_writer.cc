#include "switch/core/cache_writer.h"

#include "common/logging.h"
#include "protocol/replication/messages.h"

namespace epochwall::vswitch {
namespace {

constexpr Duration kCheckInterval = 1s;
// Bounds the memory that a stalled disk costs.
constexpr Duration kMaxLag = 30s;
// Worker 0's packets wait while a slice is exported.
constexpr size_t kSliceBytes = size_t{32} << 10;

}  // namespace

void CacheWriter::Append(replication::QueuedUpdate queued) {
  is_skipping_updates_ |= lag_ >= kMaxLag;
  if (is_skipping_updates_) return;
  QueueWrite([this, queued = std::move(queued)]() mutable { return policy_.cache.Append(queued.TakeWholeUpdate()); });
}

void CacheWriter::VerifyFile() {
  if (std::exchange(is_repairing_, true)) return;
  QueueWrite(
      [this] {
        policy_.cache.VerifyFile();
        return is_behind_ ? policy_.cache.Flush() : !policy_.cache.is_lost();
      },
      [this](Instant) {
        is_repairing_ = is_lost_ || is_skipping_updates_;
        if (is_repairing_) StartRebuild();
      });
}

void CacheWriter::Poll(Instant now) {
  if (now < next_check_time_) return;
  next_check_time_ = now + kCheckInterval;
  // Counts checks instead of reading the clock, so that a pause of the process is no lag.
  lag_ += kCheckInterval;
  if (completed_write_count_ >= timed_write_count_) {
    timed_write_count_ = write_count_;
    lag_ = {};
  }
  if (is_behind()) VerifyFile();
}

void CacheWriter::QueueWrite(std::function<bool()> write, std::function<void(Instant)> finish) {
  ++write_count_;
  auto work = [this, write = std::move(write)] {
    is_behind_ = !write();
    is_lost_ = policy_.cache.is_lost();
    ++completed_write_count_;
  };
  policy_.environment.RunInBackground(BackgroundQueue::kStorage, std::move(work), std::move(finish));
}

void CacheWriter::StartRebuild() {
  spdlog::warn("the policy cache is unreadable, damaged or incomplete, so it is written again");
  is_skipping_updates_ = false;
  lag_ = {};
  unexported_scopes_ = policy_.store.ListScopes();
  cursor_ = {};
  QueueWrite(
      [this] {
        policy_.cache.StartRebuild();
        return false;
      },
      [this](Instant) { AppendNextSlice(); });
}

void CacheWriter::AppendNextSlice() {
  if (is_skipping_updates_) return StartRebuild();
  if (unexported_scopes_.empty()) {
    return QueueWrite(
        [this] {
          policy_.cache.FinishRebuild();
          return policy_.cache.Flush();
        },
        [this](Instant) { is_repairing_ = false; });
  }
  proto::PolicyUpdate slice;
  *slice.mutable_position() = replication::EncodePosition(policy_.position);
  *slice.add_deltas() = policy_.store.ExportSlice(unexported_scopes_.back(), cursor_, kSliceBytes);
  if (cursor_.section == policy::ExportCursor::Section::kEnd) {
    unexported_scopes_.pop_back();
    cursor_ = {};
  }
  if (unexported_scopes_.empty()) *slice.mutable_pending_deltas() = policy_.pending_deltas;
  QueueWrite([this, slice = std::move(slice)] { return policy_.cache.Append(slice); },
             [this](Instant) { AppendNextSlice(); });
}

}  // namespace epochwall::vswitch
