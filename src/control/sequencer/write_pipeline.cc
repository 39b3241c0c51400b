#include "control/sequencer/write_pipeline.h"

#include <algorithm>

namespace epochwall::sequencer {
namespace {

using Status = StoreWriteResult::Status;

// etcd handles each call on a goroutine of its own, so only a gap keeps two calls in order. It also bounds etcd's CPU
// time, which is per write and hardly per byte.
constexpr Duration kMinWriteGap = 2ms;
// At thousands of edits a second this makes writes fewer and larger. It also limits them to 50 MB/s before compression.
constexpr Duration kWriteGapPerByte = 20ns;
constexpr Duration kUnknownOutcomeDelay = 10ms;
// A failover is no measure of the usual latency.
constexpr Duration kMaxLatencySample = 50ms;

}  // namespace

Instant WritePipeline::GetNextStartTime() const {
  if (entries_.empty()) return Instant::min();
  if (entries_.size() >= max_depth_ || std::ranges::any_of(entries_, &Entry::HasFailed)) return Instant::max();
  // Evenly spaced writes keep the longest wait lower than a full pipeline followed by a pause would.
  return std::max(gap_end_, newest().start_time + average_latency_ / static_cast<int>(max_depth_));
}

void WritePipeline::StartWrite(PendingWrite write) {
  const Instant now = write.start_time;
  SendAttempt(now, entries_.emplace_back(std::move(write)));
}

Instant WritePipeline::Poll(Instant now) {
  if (!entries_.empty() && entries_.front().is_too_large) {
    RejectOldestWrite(now, {Status::kTooLarge});
    return now;
  }
  for (Entry& entry : entries_) {
    if (entry.is_too_large) break;  // Its successors expect a head that the store will never have.
    if (!entry.HasFailed()) continue;
    const Instant due_time = &entry == &entries_.front() ? *entry.repeat_time : std::max(*entry.repeat_time, gap_end_);
    if (now < due_time) return due_time;
    ++repeated_write_count_;
    SendAttempt(now, entry);
  }
  return Instant::max();
}

void WritePipeline::SendAttempt(Instant now, Entry& entry) {
  int64_t byte_count = 0;
  for (const KeyValue& put : entry.write.request.puts) byte_count += put.value.size();
  gap_end_ = now + kMinWriteGap + kWriteGapPerByte * byte_count;
  entry.repeat_time.reset();
  const bool is_oldest = &entry == &entries_.front();
  store_.Write(entry.write.request,
               [this, number = entry.write.number, is_oldest](Instant now, StoreWriteResult result) {
                 HandleResult(now, number, is_oldest, std::move(result));
               });
}

void WritePipeline::HandleResult(Instant now, uint64_t write_number, bool was_oldest, StoreWriteResult result) {
  const bool is_unknown = result.status == Status::kUnknown;
  if (was_oldest) has_lock_conflict_ = result.has_lock_conflict;
  if (!is_unknown) FinishProvedWrites(now, result);
  const auto entry = std::ranges::find(entries_, write_number, [](const Entry& other) { return other.write.number; });
  if (entry == entries_.end()) return;
  entry->is_too_large = result.status == Status::kTooLarge;
  if (entry->is_too_large) return;
  if (!was_oldest || (is_unknown && !entry->write.is_takeover)) {
    entry->repeat_time = is_unknown ? now + kUnknownOutcomeDelay : now;
    return;
  }
  RejectOldestWrite(now, std::move(result));
}

void WritePipeline::RejectOldestWrite(Instant now, StoreWriteResult result) {
  const Epoch attempted_epoch = newest().head.fields.epoch();
  PendingWrite write = std::move(entries_.front().write);
  entries_.clear();
  owner_.HandleRejectedWrite(now, std::move(write), attempted_epoch, std::move(result));
}

void WritePipeline::FinishProvedWrites(Instant now, const StoreWriteResult& result) {
  const auto proved =
      std::ranges::find_if(entries_, [&](const Entry& entry) { return entry.write.head.bytes == result.head; });
  if (proved == entries_.end()) return;
  for (auto count = proved - entries_.begin() + 1; count > 0; --count) {
    PendingWrite write = std::move(entries_.front().write);
    entries_.pop_front();
    average_latency_ += (std::min(now - write.start_time, kMaxLatencySample) - average_latency_) / 8;
    owner_.HandleAppliedWrite(now, std::move(write), result.status == Status::kOutOfSpace);
  }
}

}  // namespace epochwall::sequencer
